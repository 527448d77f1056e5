"""False headers and certificates of rules 2."""

from ..checks import forms, lanes
from ..formats import Adopted, EraKnown
from .registry import caught_by, swap


def rewrite_tip(history, /, **fields):
    block = history.chains[0][-1]
    finality = block.finality._replace(header=block.finality.header._replace(**fields))
    history.chains[0][-1] = block._replace(finality=finality)


def hide(history, kind):
    block, at = next((b, at) for b in history.chains[0] for at, it in enumerate(b.entries) if isinstance(it, kind))
    del block.entries[at], block.leaves[at]


@caught_by(forms.a_header_has_the_form_of_its_committees_rules, "switch")
def a_new_header_names_the_old_committee(history):
    rewrite_tip(history, committee=history.genesis.committee.digest)


@caught_by(forms.a_header_has_the_form_of_its_committees_rules, "switch")
def a_history_begins_again(history):
    rewrite_tip(history, history=bytes(32))


@caught_by(forms.a_lane_log_leaves_out_no_event_and_no_number, "switch")
def the_end_of_an_era_is_not_logged(history):
    hide(history, EraKnown)


@caught_by(forms.a_lane_log_leaves_out_no_event_and_no_number, "switch")
def an_adoption_is_not_logged(history):
    hide(history, Adopted)


@caught_by(lanes.only_certified_final_messages_are_applied, "switch")
def a_signer_is_in_two_groups(history):
    _, block, delivery = history.arrivals[2, 1][-1]
    certificate = delivery.certificate._replace(signature=delivery.certificate.signature * 2)
    swap(block.submissions, delivery, delivery._replace(certificate=certificate))

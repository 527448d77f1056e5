//! One thing is changed in what the clients recorded, or in what the ledgers hold.

use tidewater_harness::{
    audit::{ExecutedTransaction, Inbox, Kind, LedgerContents, MessageSummary, Promise::*},
    load::{Composed, Content, Options, PlannedTransaction, Recorder, Schedule},
    record::{Intent, Record, TransactionOutcome, TransactionRecord},
    scenario::Scenario,
    seed::Seed,
};
use tidewater_ledger_client::Event;
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::MessageError;
use tidewater_protocol::{Digest, Height, LedgerId};

use crate::in_memory_run::InMemoryRun;

fn first(record: &mut Record, intent: Intent) -> &mut TransactionRecord {
    record.transactions.iter_mut().find(|sending| sending.intent == intent).unwrap()
}

/// What ledger 1 applied from ledger 0.
fn inbox(contents: &mut LedgerContents) -> &mut Inbox {
    &mut contents.ledgers[1].inboxes[0]
}

#[test]
fn an_honest_run_with_every_kind_of_message_is_clean() {
    let run = InMemoryRun::played();
    for reason in [MessageError::UnknownRecipient, MessageError::Trapped, MessageError::OutOfFuel] {
        assert!(run.record.messages.iter().any(|message| message.told == Some(reason)), "{reason}");
    }
    assert_eq!(run.broken(|_, _| ()), []);
}

#[test]
fn a_record_survives_its_file_and_half_a_file_is_refused() {
    let (record, file) = (InMemoryRun::played().record, tempfile::NamedTempFile::new().unwrap());
    record.save(file.path()).unwrap();
    assert_eq!(Record::load(file.path()).unwrap(), record);
    file.as_file().set_len(1000).unwrap();
    assert!(Record::load(file.path()).is_err());
}

#[test]
fn a_message_that_the_source_altered_is_caught() {
    assert_eq!(
        InMemoryRun::played().broken(|record, _| record.messages[5].body.0 ^= 1),
        [Intact, Receipts]
    );
}

#[test]
fn a_message_that_was_altered_on_its_way_is_caught() {
    assert_eq!(
        InMemoryRun::played().broken(|_, held| inbox(held).messages[2].body.0 ^= 1),
        [Intact, Receipts]
    );
}

#[test]
fn two_messages_that_changed_places_are_caught() {
    assert!(
        InMemoryRun::played().broken(|_, held| inbox(held).messages.swap(0, 1)).contains(&Intact)
    );
}

#[test]
fn a_batch_that_was_numbered_out_of_order_is_caught() {
    let broken = InMemoryRun::played().broken(|record, _| {
        let mut batches =
            record.transactions.iter().map(TransactionRecord::places).filter(|it| it.len() > 1);
        let messages = &mut record.messages;
        let batch =
            batches.find(|it| messages[it.start].destination == messages[it.start + 1].destination);
        let first = batch.unwrap().start;
        messages.swap(first, first + 1);
    });
    assert_eq!(broken, [Order]);
}

#[test]
fn a_run_of_messages_applied_twice_is_caught() {
    let broken =
        InMemoryRun::played().broken(|_, held| inbox(held).entries.extend_from_within(..1));
    assert!(broken.contains(&ExactlyOnce));
}

#[test]
fn a_skipped_message_is_caught() {
    let skip = |held: &mut LedgerContents| inbox(held).entries[0].1.sequences.start.0 += 1;
    assert!(InMemoryRun::played().broken(|_, held| skip(held)).contains(&Order));
}

#[test]
fn a_message_that_is_never_applied_is_caught_and_so_is_a_refund() {
    assert_eq!(InMemoryRun::played_for(1).broken(|_, _| ()), [Delivered]);
    assert_eq!(InMemoryRun::played_for(2).broken(|_, _| ()), [Delivered]);
}

#[test]
fn a_message_that_the_source_never_sent_is_caught() {
    let broken =
        InMemoryRun::played().broken(|_, held| inbox(held).messages.push(MessageSummary::of(b"x")));
    assert_eq!(broken, [NothingElse]);
}

#[test]
fn a_message_that_no_client_sent_is_caught_unless_the_network_is_shared() {
    let mut run = InMemoryRun::played();
    run.record.transactions.remove(0);
    assert_eq!(run.broken(|_, _| ()), [NothingElse]);
    run.run_context.shared = true;
    assert_eq!(run.broken(|_, _| ()), []);
}

#[test]
fn a_refusal_as_applied_earlier_is_caught_if_its_ledger_adopted_no_recovery() {
    let refusal =
        MessageSummary { reason: Some(MessageError::AppliedEarlier), ..MessageSummary::of(b"x") };
    let broken = InMemoryRun::played().broken(|_, held| held.ledgers[1].outboxes[0].push(refusal));
    assert!(broken.contains(&NothingElse), "{broken:?}");
}

#[test]
fn a_resubmission_that_was_executed_again_is_caught() {
    let broken =
        InMemoryRun::played().broken(|_, held| held.ledgers[0].rulings.extend_from_within(..1));
    assert_eq!(broken, [ExactlyOnce]);
}

#[test]
fn a_valid_transaction_that_never_became_final_is_caught() {
    for answer in [TransactionOutcome::TurnedAway, TransactionOutcome::Rejected] {
        let broken =
            InMemoryRun::played().broken(|record, _| first(record, Intent::Valid).answer = answer);
        assert!(broken.contains(&Included));
    }
    let broken = InMemoryRun::played().broken(|record, held| {
        let sending = first(record, Intent::Valid);
        sending.answer = TransactionOutcome::Nothing;
        held.ledgers[sending.source.index()].rulings.retain(|it| it.id != sending.id);
    });
    assert!(broken.contains(&Included) && broken.contains(&NothingElse));
}

#[test]
fn a_final_transaction_without_an_answer_is_called_unanswered_and_not_unsent() {
    let run = InMemoryRun::played();
    let told = |answer, change| {
        run.broken(|record, _| {
            let sending = first(record, Intent::Valid);
            sending.answer = answer;
            let place = sending.places().start;
            record.messages[place].body.0 ^= change;
        })
    };
    assert_eq!(told(TransactionOutcome::Nothing, 0), [Answered]);
    assert!(told(TransactionOutcome::Nothing, 1).contains(&NothingElse));
    assert!(told(TransactionOutcome::NotSent, 0).contains(&NothingElse));
}

#[test]
fn a_missing_receipt_or_refusal_fails_the_run_as_unanswered_and_as_nothing_worse() {
    let run = InMemoryRun::played();
    assert_eq!(run.broken(|record, _| record.messages[0].receipt_height = 0), [Answered]);
    let forget = |record: &mut Record| {
        first(record, Intent::BadSignature).answer = TransactionOutcome::Nothing
    };
    assert_eq!(run.broken(|record, _| forget(record)), [Answered]);
}

#[test]
fn a_transaction_that_was_given_up_may_be_final_but_only_with_its_own_messages() {
    let give_up = |record: &mut Record| {
        let sending = first(record, Intent::Valid);
        sending.answer = TransactionOutcome::GivenUp;
        sending.places().start
    };
    let run = InMemoryRun::played();
    assert_eq!(run.broken(|record, _| _ = give_up(record)), []);
    let broken = run.broken(|record, _| {
        let place = give_up(record);
        record.messages[place].body.0 ^= 1;
    });
    assert!(broken.contains(&Intact) && broken.contains(&NothingElse));
}

#[test]
fn an_invalid_transaction_that_a_ledger_accepted_is_caught_whatever_its_sender_was_told() {
    for intent in [Intent::BadSignature, Intent::Overdraft, Intent::Malformed] {
        let broken = InMemoryRun::played().broken(|record, held| {
            let TransactionRecord { id, source, .. } = *first(record, intent);
            let rulings = &mut held.ledgers[source.index()].rulings;
            rulings.retain(|ruling| ruling.id != id);
            rulings.push(ExecutedTransaction {
                id,
                height: Height(1),
                answer: TransactionOutcome::Accepted,
            });
        });
        assert_eq!(broken, [NoInvalid]);
    }
}

#[test]
fn an_acceptance_or_a_receipt_that_the_ledger_no_longer_has_is_caught() {
    let run = InMemoryRun::played();
    assert_eq!(run.broken(|_, held| held.ledgers[2].rulings.truncate(1)), [Receipts]);
    assert_eq!(run.broken(|record, _| first(record, Intent::Valid).height += 1), [Receipts]);
    assert_eq!(run.broken(|record, _| record.messages[0].receipt_height += 1), [Receipts]);
    assert_eq!(
        run.broken(|record, _| record.messages[0].told = Some(MessageError::Expired)),
        [Receipts]
    );
}

#[test]
fn an_outcome_that_was_not_intended_is_caught() {
    let run = InMemoryRun::played();
    assert_eq!(
        run.broken(|record, _| record.messages.iter_mut().for_each(|it| it.intended = None)),
        [Intended]
    );
    assert_eq!(
        run.broken(|record, _| record.messages[0].intended = Some(MessageError::Expired)),
        [Intended]
    );
}

#[test]
fn a_refund_that_is_missing_or_short_is_caught() {
    let run = InMemoryRun::played();
    let withhold =
        |inbox: &mut Inbox| inbox.entries[0].1.failures.iter_mut().for_each(|it| it.refusal = None);
    assert!(run.broken(|_, held| withhold(inbox(held))).contains(&Refunded));
    let broken = run.broken(|_, held| {
        let mut sent = held.ledgers[1].outboxes[0].iter_mut();
        sent.find(|gist| gist.kind == Kind::Refund).unwrap().amount -= 1;
    });
    assert!(broken.contains(&Refunded));
}

#[test]
fn a_replica_that_differs_or_lags_is_caught() {
    let mut run = InMemoryRun::played();
    let lag = |_: &mut Record, held: &mut LedgerContents| {
        held.ledgers[0].witnesses[3].headers.truncate(1)
    };
    assert_eq!(run.broken(lag), [Agreement]);
    run.run_context.partitioned = true;
    assert_eq!(run.broken(lag), []);
    assert_eq!(
        run.broken(|_, held| held.ledgers[0].witnesses[3].headers[1] = Digest::default()),
        [Agreement]
    );
}

#[test]
fn value_that_was_made_or_went_to_the_wrong_account_is_caught_on_any_replica() {
    for (replica, taken) in [(0, 0), (0, 1), (3, 1)] {
        let broken = InMemoryRun::played().broken(|_, held| {
            let balances = held.ledgers[1].witnesses[replica].balances.as_mut().unwrap();
            balances[0] += 1;
            balances[8] -= taken;
        });
        assert_eq!(broken, [Conserved]);
    }
}

#[test]
fn too_old_is_no_refusal_and_is_true_only_of_a_pruned_block() {
    let run = InMemoryRun::played();
    let forget =
        |record: &mut Record| first(record, Intent::Valid).answer = TransactionOutcome::TooOld;
    assert_eq!(run.broken(|record, _| forget(record)), [Receipts]);
    let prune = |record: &mut Record, held: &mut LedgerContents| {
        forget(record);
        for witness in held.ledgers.iter_mut().flat_map(|ledger| &mut ledger.witnesses) {
            (witness.first, witness.headers) = (2, witness.headers.split_off(1));
        }
    };
    assert_eq!(run.broken(prune), []);
    let never_sent = |record: &mut Record, held: &mut LedgerContents| {
        prune(record, held);
        first(record, Intent::BadSignature).answer = TransactionOutcome::TooOld;
    };
    assert_eq!(run.broken(never_sent), [Receipts]);
}

#[test]
fn a_transaction_that_the_client_refused_must_be_in_no_block() {
    let refuse =
        |record: &mut Record| first(record, Intent::Valid).answer = TransactionOutcome::NotSent;
    assert!(InMemoryRun::played().broken(|record, _| refuse(record)).contains(&Included));
}

#[test]
fn only_the_sources_answers_are_timed_and_only_a_load_that_chose_to_is_excused_for_giving_up() {
    let (run, scenario) = (InMemoryRun::played(), "phase = [{ seconds = 1, rate = 100 }]");
    let (scenario, options) = (scenario.parse::<Scenario>().unwrap(), Options::new(Seed(1)));
    let mut recorder = Recorder::new(Record::blank(run.network.id(), &scenario, 0));
    let (ledger, reason) = (LedgerId(0), Declined::TryLater);
    for (draft, gives_up) in Schedule::new(&scenario, &options).zip([true, true, false, false]) {
        let (content, id) = (Content::Raw(Default::default()), Default::default());
        let draft = PlannedTransaction { gives_up, ..draft };
        recorder.sending(&Composed { draft, content, id, messages: Vec::new() });
    }
    recorder.not_sent(0);
    assert!(recorder.answer_times().is_none());
    for tag in [1, 2] {
        recorder.told(&Event::Declined { tag, ledger, reason, detail: String::new() }, 1 << 20);
    }
    assert_eq!(recorder.answer_times().unwrap().count, 2);
    recorder.told(&Event::TooOld { tag: 3, ledger }, 1 << 20);
    let answers = Vec::from_iter(recorder.finish().transactions.iter().map(|it| it.answer));
    assert_eq!(
        answers,
        [
            TransactionOutcome::NotSent,
            TransactionOutcome::GivenUp,
            TransactionOutcome::TurnedAway,
            TransactionOutcome::TooOld
        ]
    );
}

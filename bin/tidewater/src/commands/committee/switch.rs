//! The flags that propose a switch of rules, and the check that the nodes have those rules
//! (protocol.md, rule 1.8).

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join, join_all};
use tidewater_connector::pb::{self, relay_client::RelayClient, validator_client::ValidatorClient};
use tidewater_deploy::Names;
use tidewater_net::{NodeName, ValidatorEntry};
use tidewater_protocol::{LedgerId, RecoveryOrder, Rules, faults};
use tidewater_validator::ProposalFile;
use tokio::time::timeout;

use crate::connection::retry;
use crate::governance::GovernanceClient;
use crate::names;
use crate::table::comma_separated;

/// How long a node has to say which rules it has.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct SwitchArgs {
    /// Switch the network to this version of the rules. Such a proposal changes nothing else
    #[arg(long, value_name = "N", conflicts_with_all = ["remove", "add", "add_ledger", "add_asset"])]
    rules: Option<u16>,

    /// Propose the switch although these nodes lack the rules or do not answer, like validator/7 or
    /// ledger/2/0. They count as faulty until they are upgraded
    #[arg(long, value_name = "NAMES", num_args = 1.., requires = "rules")]
    except: Vec<Names>,

    /// Propose the switch whatever these ledgers and their relayers have. Their lanes wait until they
    /// have switched
    #[arg(long, value_name = "LEDGERS", num_args = 1.., requires = "rules")]
    without: Vec<String>,
}

impl SwitchArgs {
    /// Makes `proposal` the requested switch, if there is one. Fails while a needed node lacks the rules.
    pub async fn apply_to(
        &self,
        proposal: &mut ProposalFile,
        governance: &GovernanceClient,
    ) -> Result<()> {
        let Some(rules) = self.rules.map(Rules) else { return Ok(()) };
        let (genesis, current) = (&governance.genesis, proposal.rules);
        ensure!(rules != current, "the network is under rules {rules} already");
        ensure!(
            rules == current.next(),
            "the network is under rules {current}, and a switch raises them by one"
        );
        rules.check_supported()?;
        let skipped = self.without.iter().map(|it| genesis.register.parse_ledger(it));
        let skipped = skipped.collect::<Result<Vec<_>, _>>()?;
        let excepted = Vec::from_iter(self.except.iter().flat_map(|it| &it.0).copied());
        let check = Check { rules, excepted: &excepted };
        let ledgers = governance.network.present_ledgers().filter(|it| !skipped.contains(it));
        let (validators, ledgers) = join(
            check.validators(&proposal.members, governance),
            join_all(ledgers.map(|it| check.ledger(it, governance))),
        )
        .await;
        let reasons = validators.into_iter().chain(ledgers.into_iter().flatten());
        let reasons = String::from_iter(reasons.map(|it| format!("\n- {it}")));
        ensure!(
            reasons.is_empty(),
            "the network is not ready for rules {rules}, so nothing was written:{reasons}"
        );
        proposal.rules = rules;
        Ok(())
    }
}

/// The search for reasons not to switch to `rules`.
struct Check<'a> {
    rules: Rules,
    excepted: &'a [NodeName],
}

impl Check<'_> {
    async fn validators(
        &self,
        members: &[ValidatorEntry],
        governance: &GovernanceClient,
    ) -> Vec<String> {
        let ask = async |member: &ValidatorEntry| {
            let client = ValidatorClient::new(governance.dialer.channel(&member.contact()));
            let status =
                answer(async || client.clone().status(pb::ValidatorStatusRequest::default()).await);
            (member.name, status.await.map(|it| it.into_inner().rules))
        };
        self.among(&join_all(members.iter().map(ask)).await, "")
    }

    async fn ledger(&self, ledger: LedgerId, governance: &GovernanceClient) -> Vec<String> {
        let (name, contacts) = (names::ledger(ledger), governance.network.replica_contacts(ledger));
        let ask = async |contact| {
            let client = RelayClient::new(governance.dialer.channel(contact));
            Some(
                answer(async || client.clone().status(pb::StatusRequest::default()).await)
                    .await?
                    .into_inner(),
            )
        };
        let replies = join_all(contacts.iter().map(ask)).await;
        let stated = (0..)
            .zip(&replies)
            .map(|(index, it)| (NodeName::Replica(ledger, index), it.as_ref().map(|it| it.rules)));
        let skip = format!(", or leave the ledger behind with `--without {name}`");
        let mut reasons = self.among(&Vec::from_iter(stated), &skip);
        let relayed = replies.iter().flatten().map(|it| it.relayer_rules).max();
        if relayed.is_some_and(|it| it < self.rules.0.into()) {
            reasons.push(format!(
                "No listed relayer with rules {} is connected to ledger {name}. Start one{skip}.",
                self.rules
            ));
        }
        if reasons.is_empty()
            && governance.history(ledger).await.is_ok_and(|it| it.era() > RecoveryOrder::LAST_ERA)
        {
            reasons.push(format!("Ledger {name} can never switch, because its era is above {}. Leave it behind with `--without {name}`.", RecoveryOrder::LAST_ERA));
        }
        reasons
    }

    /// The reasons that one set of nodes gives, each with the rules that it `stated`, if it answered.
    fn among(&self, stated: &[(NodeName, Option<u32>)], or_else: &str) -> Vec<String> {
        let unready =
            Vec::from_iter(stated.iter().filter(|(_, it)| *it < Some(self.rules.0.into())));
        let is_tolerable = unready.len() <= faults(stated.len());
        let or_else = if is_tolerable { ", or name them in --except" } else { or_else };
        let named = |has_answered: bool| {
            let nodes =
                unready.iter().filter(|(_, it)| it.is_some() == has_answered).map(|it| it.0);
            let nodes = nodes.filter(|it| !(is_tolerable && self.excepted.contains(it)));
            Some(comma_separated(nodes)).filter(|it| !it.is_empty())
        };
        let lacking = named(true)
            .map(|it| format!("These lack rules {}: {it}. Upgrade them{or_else}.", self.rules));
        let silent =
            named(false).map(|it| format!("These do not answer: {it}. Start them{or_else}."));
        lacking.into_iter().chain(silent).collect()
    }
}

/// The answer to `call`, which is repeated until it succeeds or its time is up.
async fn answer<T, E>(call: impl AsyncFn() -> Result<T, E>) -> Option<T> {
    timeout(ANSWER_TIMEOUT, retry(ANSWER_TIMEOUT, |_| true, call)).await.ok()?.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reasons(stated: [Option<u32>; 4], excepted: &[u16]) -> Vec<String> {
        let excepted = Vec::from_iter(excepted.iter().copied().map(NodeName::Validator));
        let stated = Vec::from_iter((0..).map(NodeName::Validator).zip(stated));
        Check { rules: Rules::TWO, excepted: &excepted }.among(&stated, "")
    }

    #[test]
    fn a_node_that_lacks_the_rules_blocks_the_switch_unless_it_is_excepted() {
        let stated = [Some(2), Some(0), Some(3), Some(2)];
        assert_eq!(
            reasons(stated, &[0]),
            ["These lack rules 2: validator/1. Upgrade them, or name them in --except."]
        );
        assert_eq!(reasons(stated, &[1]), [""; 0]);
    }

    #[test]
    fn no_more_nodes_can_be_excepted_than_may_be_faulty() {
        let found = reasons([None, Some(1), Some(2), Some(2)], &[0, 1]);
        assert_eq!(
            found,
            [
                "These lack rules 2: validator/1. Upgrade them.",
                "These do not answer: validator/0. Start them."
            ]
        );
    }
}

//! Validators on real sockets and disks. The genesis committee is four, of whom three are needed.

use std::{sync::Arc, time::Duration};

use tempfile::TempDir;
use tidewater_aggregator::*;
use tidewater_connector::pb::validator_client::ValidatorClient;
use tidewater_connector::*;
use tidewater_net::*;
use tidewater_protocol::*;
use tidewater_validator::*;
use tokio::{net::TcpSocket, task::JoinHandle, time::timeout};

use crate::{fixtures::*, test_ledger::Ledger};

/// A generous timeout, so that a failure does not hang.
const FOR_EVER: Duration = Duration::from_secs(120);

struct NetworkDir {
    folder: TempDir,
    genesis: Arc<Genesis>,
    members: Vec<ValidatorEntry>,
    ledgers: [Ledger; 2],
    /// Sockets that are bound but not listening, so that no other test is given these ports.
    _ports: Vec<TcpSocket>,
}

impl NetworkDir {
    fn new() -> Self {
        let reserve = |_| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket
        };
        let ports: Vec<_> = (0..8).map(reserve).collect();
        let seated =
            (0..).zip(&ports).map(|(n, port)| member(n, port.local_addr().unwrap().to_string()));
        let members: Vec<_> = seated.collect();
        let describe = |ledger| {
            LedgerEntry::new(&ledger_keys(ledger), std::iter::repeat("127.0.0.1:1".into()))
        };
        let network = Network::new(NetworkFile {
            rules: Default::default(),
            earlier_changes: Vec::new(),
            archives: Vec::new(),
            addresses: Default::default(),
            open: false,
            access: None,
            clients: Vec::new(),
            relayers: Vec::new(),
            parameters: Parameters::default(),
            ledgers: [SOURCE, DESTINATION].map(describe).into(),
            assets: AssetInfo::defaults(2),
            validators: members[..4].to_vec(),
        });
        let (network, folder) = (network.unwrap(), tempfile::tempdir().unwrap());
        network.save(folder.path().join("network.toml")).unwrap();
        let genesis = network.genesis().clone();
        let ledgers = [SOURCE, DESTINATION].map(|id| Ledger::new(History::new(&genesis, id)));
        let site = Self { folder, genesis, members, ledgers, _ports: ports };
        for number in 0..8 {
            let config = site.config(number);
            keyfile::write_vote_key(&config.vote_key, &vote_key(number)).unwrap();
            keyfile::write_signing_key(&config.identity_key, &identity_key(number)).unwrap();
        }
        site
    }

    fn config(&self, number: u16) -> Config {
        let path = |name| self.folder.path().join(format!("{number}.{name}"));
        Config {
            announce: None,
            public: Default::default(),
            network: self.folder.path().join("network.toml"),
            vote_key: path("vote"),
            identity_key: path("identity"),
            data: path("data"),
            listen: self.members[usize::from(number)].address.parse().unwrap(),
            metrics: None,
            proxy: None,
        }
    }

    fn sources(&self, hangs_at: Option<usize>) -> Vec<Arc<dyn Source>> {
        let [source, other] = self.ledgers.clone();
        vec![Arc::new(Ledger { hangs_at, ..source }), Arc::new(other)]
    }

    fn start_on(&self, number: u16, sources: Vec<Arc<dyn Source>>) -> JoinHandle<()> {
        let running = run(self.config(number), move |_, ledger, _| sources[ledger.index()].clone());
        tokio::spawn(async { running.await.unwrap() })
    }

    fn start<const N: usize>(&self, numbers: [u16; N]) -> [JoinHandle<()>; N] {
        numbers.map(|number| self.start_on(number, self.sources(None)))
    }

    fn network(&self) -> Network {
        Network::load(self.config(0).network).unwrap()
    }

    fn subscribe(&self) -> Subscription {
        subscribe(SharedChain::of(&self.network()), Dialer::anonymous(), self.sources(None))
    }

    /// Does a relayer's part in a handover: it gives the source the certificate.
    fn relay_handovers(&self) -> JoinHandle<()> {
        let (mut subscription, ledgers) = (self.subscribe(), self.ledgers.clone());
        tokio::spawn(async move {
            while let Some(finding) = subscription.next().await {
                if let AggregatorEvent::Handover(handover) = finding {
                    ledgers[handover.source().index()].submit(Submission::Handover(handover)).await;
                }
            }
        })
    }

    async fn aggregate(&self, least: Height) -> Result<VerifiedCertificate, LedgerError> {
        let dial = |it: &ValidatorEntry| Dialer::anonymous().channel(&it.contact());
        let validators = Vec::from_iter(self.members[..4].iter().map(dial));
        let is_wanted = |header: &Header| header.height >= least;
        let founders = (Epoch(0), &self.genesis.committee);
        request_aggregate(&self.genesis, &self.ledgers[0], is_wanted, founders, &validators).await
    }

    fn client(&self, number: usize) -> ValidatorClient<Channel> {
        ValidatorClient::new(Dialer::anonymous().channel(&self.members[number].contact()))
    }

    /// Adds so many blocks to the source, and returns the last one's checkpoint.
    fn send(&self, blocks: usize) -> Checkpoint {
        (1..blocks).for_each(|_| drop(self.send(1)));
        self.ledgers[0].grow(|history| history.send("a"))
    }

    fn hand_over(&self, members: std::ops::Range<usize>) {
        let (next, addresses) = ValidatorEntry::split(&self.members[members]).unwrap();
        for ledger in &self.ledgers {
            ledger.grow(|history| history.hand_over_to(addresses.clone(), next.clone()));
        }
    }
}

async fn await_certificate(
    subscription: &mut Subscription,
    checkpoint: &Checkpoint,
) -> VerifiedCertificate {
    loop {
        match timeout(FOR_EVER, subscription.next()).await.unwrap().unwrap() {
            AggregatorEvent::Certified(certified) if certified.checkpoint() == checkpoint => {
                return certified;
            }
            _ => {}
        }
    }
}

async fn until(mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(FOR_EVER, wait).await.unwrap();
}

async fn stop(validator: JoinHandle<()>) {
    validator.abort();
    assert!(validator.await.unwrap_err().is_cancelled());
}

#[tokio::test]
async fn a_needed_validator_returns_to_an_idle_source_with_its_disk_or_without() {
    let site = NetworkDir::new();
    let mut subscription = site.subscribe();
    let [_, _, mut needed] = site.start([0, 1, 2]);
    await_certificate(&mut subscription, &site.send(1)).await;
    for disk_is_lost in [false, true] {
        stop(needed).await;
        let tip = site.send(100);
        if disk_is_lost {
            std::fs::remove_dir_all(site.config(2).data).unwrap();
        }
        [needed] = site.start([2]);
        await_certificate(&mut subscription, &tip).await;
    }
}

#[tokio::test]
async fn validators_stuck_at_different_heights_line_up_when_asked() {
    let site = NetworkDir::new();
    let tip = site.send(5);
    let _stuck = [1, 2, 3].map(|number| site.start_on(number, site.sources(Some(number.into()))));
    await_certificate(&mut site.subscribe(), &tip).await;
}

#[tokio::test]
async fn one_request_is_enough_though_the_stream_stops_just_short_of_its_height() {
    let site = NetworkDir::new();
    let height = site.send(5).height.0;
    let _stuck = site.start_on(3, site.sources(Some(1)));
    let client = site.client(3);
    let signed = async || {
        let status = client.clone().status(pb::ValidatorStatusRequest::default()).await;
        status.map_or(0, |status| status.get_ref().sources[0].signed)
    };
    until(async || signed().await > 0).await;
    client.clone().sign(pb::SignRequest { source: 0, height, bls: false }).await.unwrap();
    until(async || signed().await == height).await;
}

#[tokio::test]
async fn a_stranger_who_holds_the_permit_to_sign_denies_no_listed_key() {
    let site = NetworkDir::new();
    let height = site.send(5).height.0;
    let _stuck = site.start_on(3, site.sources(Some(1)));
    let request = |height| pb::SignRequest { source: 0, height, bls: false };
    let is_busy = |status: tonic::Status| status.code() == tonic::Code::ResourceExhausted;
    until(async || site.client(3).sign(request(u64::MAX)).await.is_err_and(is_busy)).await;

    let listed = Dialer::new(&identity_key(0)).channel(&site.members[3].contact());
    let mut listed = ValidatorClient::new(listed);
    until(async || {
        listed.sign(request(height)).await.is_ok_and(|it| it.get_ref().votes.len() == 1)
    })
    .await;
}

#[tokio::test]
async fn a_bare_quorum_stuck_at_different_heights_gives_an_aggregate_when_asked() {
    let site = NetworkDir::new();
    let tip = site.send(5);
    let _stuck = [1, 2, 3].map(|number| site.start_on(number, site.sources(Some(number.into()))));
    let certified = site.aggregate(tip.height).await.unwrap();
    assert!(*certified.checkpoint() == tip && certified.certificate().is_aggregate());
}

#[tokio::test]
async fn the_whole_committee_is_replaced_in_two_steps_and_erases_its_keys() {
    let site = NetworkDir::new();
    let _relayer = site.relay_handovers();
    site.send(1);
    let _newcomers = site.start([4, 5, 6, 7]);
    site.hand_over(2..6);
    site.hand_over(4..8);
    let tip = site.send(1);
    let [_, _, last] = site.start([1, 2, 3]);

    let certified = await_certificate(&mut site.subscribe(), &tip).await;
    assert_eq!(certified.checkpoint().epoch, Epoch(2));
    until(async || (1..4).all(|number| !site.config(number).vote_key.exists())).await;
    for (id, ledger) in [SOURCE, DESTINATION].into_iter().zip(&site.ledgers) {
        let term =
            EpochState::from_chain(&site.genesis, id, &ledger.handovers.lock().clone().into())
                .unwrap();
        assert_eq!(term.epoch(), Epoch(2));
    }
    assert!((4..8).all(|number| site.config(number).vote_key.exists()));

    stop(last).await;
    std::fs::remove_dir_all(site.config(3).data).unwrap();
    let _again = site.start([3]);
    let status = async || site.client(3).status(pb::ValidatorStatusRequest::default()).await;
    until(async || status().await.is_ok_and(|status| status.get_ref().retired)).await;
}

#[tokio::test]
async fn two_votes_of_one_validator_become_evidence_in_an_aggregator() {
    let site = NetworkDir::new();
    let fork = Ledger::new(site.ledgers[0].history.borrow().clone());
    fork.grow(|history| history.send("false"));
    // The certificate shows that the aggregator has the vote of each of these three.
    let ([_, _, byzantine_member], mut subscription) = (site.start([0, 1, 3]), site.subscribe());
    await_certificate(&mut subscription, &site.send(1)).await;
    stop(byzantine_member).await;
    std::fs::remove_dir_all(site.config(3).data).unwrap();
    let _liar = site.start_on(3, vec![Arc::new(fork), Arc::new(site.ledgers[1].clone())]);
    let evidence = loop {
        if let Some(AggregatorEvent::Evidence(it)) =
            timeout(FOR_EVER, subscription.next()).await.unwrap()
        {
            break it;
        }
    };
    let verified = evidence.verify(&site.genesis).unwrap();
    assert!(verified.offenders().iter().map(|offender| offender.signer).eq([ValidatorIndex(3)]));
}

/// The source certifies a handover to members 1 to 4, and a checkpoint after it if `goes_on`. Then
/// it turns out to have forked, and on the other branch its governors begin an era with `ordered`.
async fn a_recovery_follows_a_fork(goes_on: bool, ordered: std::ops::Range<usize>) {
    let site = NetworkDir::new();
    let _relayer = site.relay_handovers();
    let (_running, mut subscription) = (site.start([0, 1, 2, 3, 4, 5]), site.subscribe());
    await_certificate(&mut subscription, &site.send(1)).await;
    let ledger = &site.ledgers[0];
    let mut chosen = ledger.history.borrow().clone();
    let committee = |members| ValidatorEntry::split(&site.members[members]).unwrap();
    let ((next, addresses), ordered) = (committee(1..5), committee(ordered));
    await_certificate(&mut subscription, &site.send(1)).await;
    ledger.grow(|history| history.hand_over_to(addresses, next));
    until(async || ledger.handovers.lock().len() == 1).await;
    if goes_on {
        await_certificate(&mut subscription, &site.send(1)).await;
    } else {
        // Time for everybody to read that the handover is complete.
        tokio::time::sleep(Duration::from_secs(3)).await;
    }

    (0..4).for_each(|_| drop(chosen.send("chosen")));
    ledger.handovers.lock().clear();
    chosen.recover(ordered.0.clone(), ordered.1.clone());
    let epoch = chosen.clone().send("").header().epoch;
    let anchor =
        TrustAnchor { epoch, committee: ordered.0, addresses: ordered.1, revisions: Vec::new() };
    let validators = (0..6).map(|number| TrustAnchor::path_beside(&site.config(number).vote_key));
    for path in validators.chain(site.network().anchor_path()) {
        anchor.save(&path, site.genesis.network).unwrap();
    }
    let tip = chosen.send("recovered").header().checkpoint();
    ledger.history.send_replace(chosen);
    await_certificate(&mut subscription, &tip).await;
}

#[tokio::test]
async fn running_validators_and_aggregators_give_up_a_losing_branchs_committee_for_that_of_a_recovery()
 {
    a_recovery_follows_a_fork(true, 2..6).await;
}

#[tokio::test]
async fn a_recovery_is_learned_though_it_installs_the_same_committee_as_the_losing_branch() {
    a_recovery_follows_a_fork(false, 1..5).await;
}

#[tokio::test]
async fn a_validator_signs_nothing_for_being_told_that_proofs_are_pruned_even_after_a_restart() {
    let mut site = NetworkDir::new();
    site.ledgers[0].has_pruned = true;
    let mut other = site.ledgers[0].history.borrow().clone();
    let signs = async |height, bls| loop {
        if let Ok(reply) = site.client(0).sign(pb::SignRequest { source: 0, height, bls }).await {
            break !reply.into_inner().votes.is_empty();
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    };
    let [validator] = site.start([0]);
    site.send(1);
    until(async || signs(1, false).await).await;

    (0..2).for_each(|_| drop(other.send("other")));
    site.ledgers[0].history.send_replace(other);
    for _ in 0..10 {
        assert!(!signs(2, false).await && !signs(2, true).await);
    }
    stop(validator).await;
    let _again = site.start([0]);
    for _ in 0..10 {
        assert!(!signs(2, false).await && !signs(2, true).await);
    }
}

#[tokio::test]
async fn governors_who_name_a_validator_many_times_do_not_use_up_an_aggregators_connections_to_it()
{
    let site = NetworkDir::new();
    let honest = &site.members[0];
    let alias = |number| {
        let member = ValidatorInfo { identity: honest.member.identity, ..testing::member(number) };
        ValidatorEntry {
            name: tidewater_net::NodeName::Validator(number),
            member,
            address: honest.address.clone(),
        }
    };
    let (aliases, addresses) = ValidatorEntry::split(&Vec::from_iter((8..40).map(alias))).unwrap();
    site.ledgers[1].history.send_modify(|history| history.recover(aliases, addresses));
    let _running = site.start([0, 1, 2]);

    // A validator closes the oldest of an identity's connections when it has too many.
    let dialer = Dialer::new(&identity_key(3));
    let mut oldest = ValidatorClient::new(dialer.channel(&honest.contact()));
    let mut votes = None;
    until(async || {
        votes = oldest.votes(pb::VotesRequest::default()).await.ok();
        votes.is_some()
    })
    .await;
    let mut votes = votes.unwrap().into_inner();
    let mut subscription = subscribe(site.genesis.clone(), dialer, site.sources(None));
    for _ in 0..20 {
        await_certificate(&mut subscription, &site.send(1)).await;
        timeout(FOR_EVER, votes.message()).await.unwrap().unwrap().unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

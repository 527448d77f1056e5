//! Tests of creating a network's directories from a topology.

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tidewater_deploy::{Error, JoiningLedger, Kind, NetworkDir, PublicKeys, Shape, Topology, init};
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;

const SMALL: Shape = Shape { ledgers: 2, replicas: 4, validators: 4, relayers: 1, accounts: 9 };

const TWO_HOSTS: &str = "accounts = 10
single_copy = true
[[host]]
name = 'a'
address = 'a.example.net'
nodes = ['ledger/0/0..3', 'validator/0..1']
[[host]]
name = 'b'
address = '2001:db8::2'
nodes = ['ledger/1/0..3', 'validator/2..3', 'relayer/0']
";

fn local(folder: &Path) -> Result<NetworkDir, Error> {
    init(&Topology::local(SMALL, Ipv4Addr::LOCALHOST.into())?, folder)
}

fn topology(folder: &Path, text: &str) -> Result<Topology, Error> {
    fs::write(folder.join("topology.toml"), text).expect("the folder is writable");
    Topology::read(&folder.join("topology.toml"))
}

#[test]
fn the_faucet_holds_the_key_of_every_genesis_account() {
    let folder = tempfile::tempdir().unwrap();
    let dir = local(folder.path()).unwrap();
    let faucet = NetworkDir::open(folder.path()).unwrap().faucet().unwrap();
    for ledger in dir.network().ledgers() {
        let keys = dir.network().read_keys(&dir.network_path(), ledger).unwrap();
        let derived = (0..5).flat_map(|account| faucet.key(ledger, account).verifying_key().0);
        assert_eq!(keys, derived.collect::<Vec<_>>());
    }
    assert_eq!(dir.local().unwrap().nodes(), SMALL.nodes(&[]));
}

#[test]
fn a_host_gets_its_own_secrets_and_no_others_and_its_folder_can_be_moved() {
    let folder = tempfile::tempdir().unwrap();
    let dir = init(&topology(folder.path(), TWO_HOSTS).unwrap(), folder.path()).unwrap();
    assert_eq!(dir.network().replicas(LedgerId(1))[1].address, "[2001:db8::2]:7102");

    let elsewhere = folder.path().join("elsewhere");
    fs::rename(dir.host("a").unwrap().folder(), &elsewhere).unwrap();
    let moved = NetworkDir::open(&elsewhere).unwrap();
    assert!(moved.host("a").is_ok() && moved.host("b").is_err() && moved.faucet().is_err());
    moved.network().read_keys(&moved.network_path(), LedgerId(0)).unwrap();

    let secrets: Vec<_> = fs::read_dir(elsewhere.join("keys")).unwrap().flatten().collect();
    // Each replica has a key and the marker of its first start. Each validator has two keys, such a
    // marker, and the record of its votes on successors.
    assert_eq!(secrets.len(), 4 * 2 + 2 * 4);
    for secret in secrets {
        let name = secret.file_name().into_string().unwrap();
        assert!(
            ["ledger-0-", "validator-0.", "validator-1."].iter().any(|it| name.starts_with(it))
        );
        assert_eq!(secret.metadata().unwrap().permissions().mode() & 0o077, 0);
    }
}

#[test]
fn an_operator_who_supplies_public_keys_shares_no_secret() {
    let (theirs, ours) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let plan = topology(theirs.path(), TWO_HOSTS).unwrap().hosts.remove(1);
    let keys = PublicKeys::make(theirs.path(), plan.nodes.into_keys()).unwrap();
    keys.save(&ours.path().join("b.toml")).unwrap();

    let text = format!("{TWO_HOSTS}public_keys = 'b.toml'");
    let dir = init(&topology(ours.path(), &text).unwrap(), ours.path()).unwrap();
    assert!(!dir.host("b").unwrap().folder().join("keys").exists());
    let handed_in = keys.member(NodeName::Validator(3), "").unwrap();
    assert_eq!(dir.network().genesis().committee.members()[3].key, handed_in.member.key);
}

#[test]
fn a_finished_network_is_never_overwritten_and_an_unfinished_one_is() {
    let folder = tempfile::tempdir().unwrap();
    let dir = local(folder.path()).unwrap();
    assert!(matches!(local(folder.path()), Err(Error::AlreadyExists(_))));
    fs::rename(dir.network_path(), folder.path().join("network.toml.unfinished")).unwrap();
    assert_ne!(local(folder.path()).unwrap().network().id(), dir.network().id());
}

#[test]
fn a_database_is_created_once_and_no_missing_file_replaces_it() {
    let folder = tempfile::tempdir().unwrap();
    // The server may run as another user.
    fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o755)).unwrap();
    let topology = Topology::local_with_kinds(SMALL, &[Kind::Postgres], Ipv4Addr::LOCALHOST.into());
    let dir = init(&topology.unwrap(), folder.path()).unwrap();
    let host = dir.local().unwrap();
    let (data, url_file) =
        (host.data(NodeName::Database(LedgerId(0))), host.folder().join("keys/ledger-0-0.url"));
    fs::create_dir_all(data.with_extension("unfinished").join("data/torn")).unwrap();
    host.create_databases(dir.network()).unwrap();
    let url = fs::read_to_string(&url_file).unwrap();

    fs::remove_file(&url_file).unwrap();
    host.create_databases(dir.network()).unwrap();
    assert_eq!(fs::read_to_string(&url_file).unwrap(), url, "another server has other passwords");

    fs::remove_file(&url_file).unwrap();
    fs::rename(&data, folder.path().join("unmounted")).unwrap();
    let error = host.create_databases(dir.network()).unwrap_err();
    assert!(error.to_string().contains("the data of database/0 is missing"), "{error}");
    assert!(!data.exists());
}

#[test]
fn a_hosts_folder_is_neither_erased_as_a_local_network_nor_taken_for_an_empty_one() {
    let folder = tempfile::tempdir().unwrap();
    let host = local(folder.path()).unwrap().local().unwrap();
    assert!(NetworkDir::open(host.folder()).unwrap().erase().is_err());
    let keys = fs::read(host.folder().join("accounts-0.keys")).unwrap();

    fs::remove_file(host.folder().join("network.toml")).unwrap();
    assert!(matches!(local(host.folder()), Err(Error::AlreadyExists(_))));
    assert_eq!(fs::read(host.folder().join("accounts-0.keys")).unwrap(), keys);
}

#[test]
fn the_draft_of_an_earlier_init_does_not_condemn_a_network_that_has_run() {
    let folder = tempfile::tempdir().unwrap();
    let dir = local(folder.path()).unwrap();
    fs::create_dir(dir.local().unwrap().folder().join("run")).unwrap();
    fs::write(folder.path().join("network.toml.unfinished"), "").unwrap();
    fs::remove_file(dir.network_path()).unwrap();
    assert!(matches!(local(folder.path()), Err(Error::AlreadyExists(_))));
}

#[test]
fn a_candidate_does_not_take_the_number_of_a_ledger_that_has_data_and_no_configuration() {
    let folder = tempfile::tempdir().unwrap();
    let dir = local(folder.path()).unwrap();
    let id = LedgerId(2);
    fs::create_dir_all(dir.local().unwrap().data(NodeName::Replica(id, 1))).unwrap();
    let candidate = JoiningLedger {
        id,
        name: "madrid".into(),
        plan: Default::default(),
        accounts: 1,
        placements: JoiningLedger::local_placements(4).unwrap(),
        settings: Default::default(),
    };
    assert!(candidate.create(&dir).is_err());
}

#[test]
fn a_host_runs_once_and_only_on_free_ports() {
    let folder = tempfile::tempdir().unwrap();
    let host = local(folder.path()).unwrap().local().unwrap();
    let lock = host.lock().unwrap();
    assert!(matches!(host.lock(), Err(Error::Running(_))));
    drop(lock);
    let _listener = TcpListener::bind(host.listen(NodeName::Validator(2)).unwrap()).unwrap();
    assert!(matches!(host.lock(), Err(Error::Port { name: NodeName::Validator(2), .. })));
}

#[test]
fn a_mistake_in_a_topology_is_named() {
    let folder = tempfile::tempdir().unwrap();
    for (right, wrong, complaint) in [
        ("validator/2..3", "validator/3", "a validator/3 but no validator/2"),
        ("validator/2..3", "validator/1..3", "validator/1 is on both a and b"),
        ("validator/2..3", "validators/2", "line 10"),
        ("ledger/1/0..3", "relayer/1", "at least two ledgers"),
        ("name = 'b'", "name = '../b'", "cannot name a host"),
        ("2001:db8::2", "a.example.net", "two nodes are at a.example.net:7100"),
        ("a.example.net", "a.example.net:80", "with no port"),
        ("a.example.net", "", "`address` must be a name or an IP"),
        ("accounts", "acounts", "unknown field"),
        ("accounts = 10", "accounts = 1000000000000000", "at most 100000000"),
        ("accounts = 10", "ledger.0.accounts = 1000000000000000", "at most 100000000"),
        ("ledger/1/0..3", "ledger/0..65535/0..65535", "names more than 65536 nodes"),
        ("name = 'b'", "name = 'b'\nmirrors = 'second'", "must be an absolute path"),
    ] {
        let error = topology(folder.path(), &TWO_HOSTS.replace(right, wrong)).unwrap_err();
        assert!(error.to_string().contains(complaint), "{wrong}: {error}");
    }
}

#[test]
fn a_ledger_on_one_machine_needs_mirrors_or_its_owners_word() {
    let folder = tempfile::tempdir().unwrap();
    let undeclared = TWO_HOSTS.replace("single_copy = true\n", "");
    let refusal = |text: &str| topology(folder.path(), text).unwrap_err().to_string();
    let error = refusal(&undeclared);
    assert!(error.contains("write `single_copy = true` under [ledger.0]"), "{error}");
    let mirrored = undeclared.replace("name = 'a'", "name = 'a'\nmirrors = '/mnt/second'");
    assert!(refusal(&mirrored).contains("ledger 1 has one failure domain"));

    let text = format!("{mirrored}[ledger.1]\nsingle_copy = true");
    let dir = init(&topology(folder.path(), &text).unwrap(), folder.path()).unwrap();
    let config = |host, node: &str| {
        let path = dir.host(host).unwrap().config(node.parse().unwrap());
        std::fs::read_to_string(path).unwrap().parse::<toml::Table>().unwrap()
    };
    let (first, second) = (config("a", "ledger/0/2"), config("b", "ledger/1/2"));
    assert_eq!(first["mirror"].as_str(), Some("/mnt/second/ledger-0-2"));
    assert_eq!(second["single_copy"].as_bool(), Some(true));
    assert!(!first.contains_key("single_copy") && !second.contains_key("mirror"));
}

#[test]
fn the_example_topology_is_the_full_network() {
    let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../packaging/topology.toml");
    let nodes = Topology::read(&example).unwrap().nodes().into_keys().collect::<Vec<_>>();
    let archives = (0..6).map(LedgerId).map(NodeName::Archive).collect();
    assert_eq!(nodes, [Shape::default().nodes(&[]), archives].concat());
}

#[test]
fn no_network_is_made_whose_leavers_could_erase_keys_during_a_recoverys_delay() {
    let folder = tempfile::tempdir().unwrap();
    let mut topology = topology(folder.path(), TWO_HOSTS).unwrap();
    topology.parameters.handover_deadline_ms = topology.parameters.recovery_delay_ms;
    let made = init(&topology, &folder.path().join("network"));
    assert!(made.is_err_and(|it| it.to_string().contains("shorter than the handover deadline")));
}

#[test]
fn the_checkpoint_interval_grows_with_the_network_unless_the_file_gives_one() {
    let folder = tempfile::tempdir().unwrap();
    let interval_ms = |validators: u16, parameters: &str| {
        let text = TWO_HOSTS.replace("validator/2..3", &format!("validator/2..{}", validators - 1));
        topology(folder.path(), &(text + parameters)).unwrap().parameters.checkpoint_ms.get()
    };
    assert_eq!([4, 1000].map(|validators| interval_ms(validators, "")), [40, 200]);
    assert_eq!(interval_ms(1000, "[parameters]\ncheckpoint_ms = 40"), 40);
}

#[test]
fn the_default_assets_have_homes_only_beside_a_reference_ledger_and_a_listed_one_only_if_named() {
    let homes = |topology: &Topology| {
        let folder = tempfile::tempdir().unwrap();
        let dir = init(topology, folder.path()).unwrap();
        Vec::from_iter(dir.network().register().assets().iter().map(|it| it.home.map(|it| it.0)))
    };
    let of_kinds =
        |kinds| Topology::local_with_kinds(SMALL, kinds, Ipv4Addr::LOCALHOST.into()).unwrap();
    assert_eq!(homes(&of_kinds(&[Kind::Postgres, Kind::Evm])), [None; 4]);
    assert_eq!(homes(&of_kinds(&[Kind::Postgres])), [1, 0, 0, 1].map(Some));

    let listed = "[[assets]]\nname = 'EUR'\ndecimals = 2\n[[assets]]\nname = 'XAU'\ndecimals = 3\nhome = 'frankfurt'";
    let folder = tempfile::tempdir().unwrap();
    let listed = topology(folder.path(), &format!("{TWO_HOSTS}{listed}")).unwrap();
    assert_eq!(homes(&listed), [None, Some(1)]);
}

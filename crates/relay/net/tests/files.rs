//! Tests of the files that an operator handles: the network file, and key files.

use std::{fs, os::unix::fs::PermissionsExt};

use tidewater_net::{
    LedgerEntry, Network, NetworkError, NetworkFile, NodeName, Parameters, ReplicaEntry,
    keyfile::{self, KeyError},
};
use tidewater_protocol::{Digest, LedgerId, SigningKey, ValidatorInfo, VerifyingKey, VoteKey};

fn identity(index: u8) -> VerifyingKey {
    SigningKey::from_seed([index; 32]).verifying_key()
}

fn network_file() -> NetworkFile {
    let ledger = LedgerEntry {
        addresses: Default::default(),
        name: "london".into(),
        kind: Default::default(),
        max_clock_skew_ms: None,
        limits: None,
        accounts: 1,
        keys_digest: Digest::of(&identity(0).0),
        max_payload: LedgerEntry::MAX_PAYLOAD,
        governors: vec![identity(1), identity(2)],
        governor_quorum: 2,
        replicas: vec![ReplicaEntry { identity: identity(3), address: "a:1".into() }],
    };
    let key = VoteKey::from_seed([4; 32]);
    NetworkFile {
        rules: Default::default(),
        earlier_changes: Vec::new(),
        archives: Vec::new(),
        addresses: Default::default(),
        relayers: Vec::new(),
        open: false,
        access: None,
        clients: Vec::new(),
        parameters: Parameters::default(),
        ledgers: vec![ledger],
        assets: tidewater_protocol::AssetInfo::defaults(1),
        validators: vec![tidewater_net::ValidatorEntry {
            name: tidewater_net::NodeName::Validator(0),
            member: ValidatorInfo::new(&key, identity(4)),
            address: "b:1".into(),
        }],
    }
}

#[test]
fn a_networks_id_follows_its_committee_and_register_but_nothing_of_the_reference_ledger() {
    let id = |change: fn(&mut NetworkFile)| {
        let mut network_file = network_file();
        change(&mut network_file);
        Network::new(network_file).unwrap().id()
    };
    let original = id(|_| ());
    assert_eq!(original, id(|d| d.ledgers[0].replicas[0].address = "c:2".into()));
    assert_eq!(original, id(|d| d.validators[0].address = "c:2".into()));
    assert_ne!(original, id(|d| d.ledgers[0].replicas[0].identity = identity(9)));
    assert_ne!(original, id(|d| d.validators[0].member.identity = identity(9)));
    assert_ne!(original, id(|d| d.ledgers[0].name = "paris".into()));
    assert_ne!(original, id(|d| d.assets[0].decimals += 1));
    assert_ne!(original, id(|d| d.parameters.max_clock_skew_ms += 1));
    assert_ne!(original, id(|d| d.parameters.recovery_delay_ms += 1));
    assert_eq!(original, id(|d| d.ledgers[0].accounts += 1));
    assert_eq!(original, id(|d| d.parameters.opening_balance += 1));
    assert_eq!(original, id(|d| d.parameters.limits.cap += 1));
}

#[test]
fn a_saved_network_loads_the_same_and_refuses_another_networks_accounts() {
    let folder = tempfile::tempdir().unwrap();
    let (path, network) =
        (folder.path().join("network.toml"), Network::new(network_file()).unwrap());
    network.save(&path).unwrap();
    assert_eq!(Network::load(&path).unwrap().genesis(), network.genesis());

    fs::write(Network::keys_path(&path, LedgerId(0)), identity(0).0).unwrap();
    network.read_keys(&path, LedgerId(0)).unwrap();
    fs::write(Network::keys_path(&path, LedgerId(0)), identity(1).0).unwrap();
    assert!(matches!(network.read_keys(&path, LedgerId(0)), Err(NetworkError::ForeignKeys(_))));
}

#[test]
fn a_key_file_is_private_never_overwritten_and_of_one_kind() {
    let folder = tempfile::tempdir().unwrap();
    let (path, key) = (folder.path().join("key"), VoteKey::from_seed([1; 32]));
    keyfile::write_vote_key(&path, &key).unwrap();
    assert!(keyfile::write_vote_key(&path, &VoteKey::from_seed([2; 32])).is_err());
    assert_eq!(keyfile::read_vote_key(&path).unwrap().public_key(), key.public_key());
    assert!(matches!(keyfile::read_signing_key(&path), Err(KeyError::Malformed(..))));

    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(keyfile::read_vote_key(&path), Err(KeyError::Exposed(_))));
}

#[test]
fn a_name_reads_back_as_it_is_written() {
    for text in ["ledger/2/1", "validator/7", "relayer/0"] {
        assert_eq!(text.parse::<NodeName>().unwrap().to_string(), text);
    }
    for text in ["ledger/2", "validator/x", "relayer/0/1", ""] {
        assert!(text.parse::<NodeName>().is_err());
    }
}

#[test]
fn no_network_has_more_of_an_asset_than_one_balance_can_hold() {
    let mut network_file = network_file();
    network_file.ledgers[0].accounts = 2;
    network_file.parameters.opening_balance = 1 << 63;
    assert!(matches!(Network::new(network_file), Err(NetworkError::Invalid(_))));
}

#[test]
fn a_key_file_of_another_version_is_neither_read_nor_called_malformed() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    keyfile::write_signing_key(&path, &SigningKey::from_seed([7; 32])).unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    let read_as = |kind: &str| {
        std::fs::write(&path, text.replace("ed25519/1 ", kind)).unwrap();
        keyfile::read_signing_key(&path).map(|key| key.seed())
    };
    assert_eq!(read_as("ed25519 ").unwrap(), [7; 32]);
    let error = read_as("ed25519/2 ").unwrap_err().to_string();
    assert!(error.contains("has version 2"), "{error}");
}

#[test]
fn a_configuration_of_another_version_is_refused_before_its_fields_are_read() {
    use tidewater_net::{ReplicaEntry, versioned_toml};
    let identity = SigningKey::from_seed([7; 32]).verifying_key();
    let replica = ReplicaEntry { identity, address: "host:1".into() };
    let text = versioned_toml::to_string(&replica).unwrap();
    assert_eq!(versioned_toml::from_str(&text), Ok(replica));
    let error =
        |text: String| versioned_toml::from_str::<ReplicaEntry>(&text).unwrap_err().to_string();
    assert!(error(text.replace("version = 1", "version = 2\nnew = 1")).contains("has version 2"));
    assert!(error(text + "new = 1").contains("line 4"));
}

#[test]
#[should_panic(expected = "it keeps its first address")] // A limit: see docs/operating/moving.md
fn a_later_change_of_committee_can_move_a_ledger_that_has_joined() {
    let network = Network::new(network_file()).unwrap();
    let address_after_a_change_to = |address: &str| {
        let replicas = vec![ReplicaEntry { identity: identity(5), address: address.into() }];
        let madrid =
            LedgerEntry { name: "madrid".into(), replicas, ..network_file().ledgers.remove(0) };
        let (committee, addresses) = tidewater_net::committee_of(
            network.genesis(),
            network.file().rules,
            &network.file().validators,
            &[madrid],
            &[],
        )
        .unwrap();
        network.extend(tidewater_protocol::Epoch(0), &committee, &addresses);
        network.latest().file().ledgers[1].replicas[0].address.clone()
    };
    assert_eq!(address_after_a_change_to("c:1"), "c:1");
    assert_eq!(address_after_a_change_to("d:1"), "d:1", "it keeps its first address");
}

#[test]
fn a_key_file_is_read_with_a_byte_order_mark() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    keyfile::write_signing_key(&path, &SigningKey::from_seed([7; 32])).unwrap();
    fs::write(&path, format!("\u{feff}{}", fs::read_to_string(&path).unwrap())).unwrap();
    assert_eq!(keyfile::read_signing_key(&path).unwrap().seed(), [7; 32]);
}

#[test]
fn an_empty_network_file_is_called_empty() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let error = Network::load(file.path()).unwrap_err().to_string();
    assert!(error.contains("is not a network file: it is empty"), "{error}");
}

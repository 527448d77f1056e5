//! Measures each price against generated worst cases, in this thread's CPU time, through whole blocks.
//! Fails if any module buys more than three times a plain loop's time for the fuel that it is charged.
//! Also prints the memory that each module keeps, as a share of the quota that it is charged.

use std::process::{Command, ExitCode};
use tidewater_ledger_state::LedgerEvents;

use costly_modules::CostlyModule;
use rustix::time::{ClockId, clock_gettime};
use tidewater_ledger_state::*;
use tidewater_protocol::{NetworkId, testing::Testnet, *};

/// The allocator of the real binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SOURCE: LedgerId = LedgerId(0);
const HERE: LedgerId = LedgerId(1);
/// The contract under test, which is numbered after the one account and the example contract.
const CONTRACT: AccountId = AccountId(2);
/// The variable that tells a child process which module's memory to measure.
const WEIGH: &str = "TIDEWATER_WEIGH_MODULE";
const LIMIT: f64 = 3.0;

/// A verifier with cached results, as a replica has when it executes a block.
struct Checked(Option<(VerifiedCertificate, ProvenDelivery)>);

impl TransactionVerifier for Checked {
    fn is_signed(&mut self, _: &Transaction, _: NetworkId) -> bool {
        true
    }
}

impl Verifier for Checked {
    fn verify_certificate(
        &mut self,
        _: &Certificate,
        _: &Committee,
    ) -> Result<VerifiedCertificate, VerifyError> {
        Ok(self.0.as_ref().expect("a delivery").0.clone())
    }

    fn verify_delivery(&mut self, _: &Delivery) -> Result<ProvenDelivery, VerifyError> {
        Ok(self.0.as_ref().expect("a delivery").1.clone())
    }
}

fn cpu_ns() -> f64 {
    let now = clock_gettime(ClockId::ThreadCPUTime);
    now.tv_sec as f64 * 1e9 + now.tv_nsec as f64
}

fn resident_bytes() -> f64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    statm.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0.0) * 4096.0
}

/// The memory that one copy of a module keeps, measured in a process that has done nothing else.
fn memory_kept(index: usize) -> f64 {
    let mut child = Command::new(std::env::current_exe().expect("it is running"));
    let output = child.env(WEIGH, index.to_string()).output().expect("it starts");
    String::from_utf8_lossy(&output.stdout).parse().expect("a number")
}

/// The shortest time of several executions of a block, and the state and events after it.
fn time(
    state: &LedgerState,
    block: &Block,
    verifier: &mut Checked,
    runs: u32,
) -> (f64, LedgerState, LedgerEvents) {
    let runs = (0..runs).map(|_| {
        let (mut state, start) = (state.clone(), cpu_ns());
        let events = state.execute(block, verifier).events;
        (cpu_ns() - start, state, events)
    });
    runs.min_by(|a, b| a.0.total_cmp(&b.0)).expect("it ran")
}

struct Bench {
    net: Testnet,
    key: SigningKey,
    genesis: LedgerState,
}

impl Bench {
    fn deploy(&self, module: &CostlyModule, runs: u32) -> (f64, LedgerState) {
        let (network, action) =
            (self.net.genesis.network, Action::Deploy { code: module.code.clone() });
        let signed = Transaction::sign(network, HERE, AccountId(0), 0, action, &self.key);
        let block = Block { items: vec![signed.expect("it fits").into()], ..Block::default() };
        let (ns, state, events) = time(&self.genesis, &block, &mut Checked(None), runs);
        assert_eq!(events.len(), 1, "{} was not even tried", module.name);
        (ns, state)
    }

    /// The time of one call among `count`, and whether the first ran out of fuel.
    fn call(&self, state: &LedgerState, fuel: u32, count: u64, runs: u32) -> (f64, bool) {
        let payload = Payload::Call { fuel, input: netting::declare(1, b"") };
        let order =
            SendRequest { destination: HERE, to: CONTRACT.into(), expires_ms: None, payload };
        let mut source = self.net.source(SOURCE);
        (0..count)
            .for_each(|_| _ = source.send(HERE, &order.body(&AccountId(0).address()).to_bytes()));
        let checkpoint = source.cut().checkpoint();
        let delivery = source.delivery(&checkpoint, HERE, 0..count);
        let certified =
            delivery.certificate.verify(&self.net.genesis.committee).expect("certified");
        let mut checked = Checked(Some((certified, delivery.clone().prove().expect("proven"))));
        let block =
            Block { items: vec![Submission::Delivery(delivery).into()], ..Block::default() };
        let (ns, _, events) = time(state, &block, &mut checked, runs);
        let Some(LedgerEvent::Applied(applied)) = events.first() else { panic!("{events:?}") };
        let is_starved =
            applied.failure(Sequence(0)).is_some_and(|it| it.reason == MessageError::OutOfFuel);
        (ns / applied.sequences.end.0 as f64, is_starved)
    }

    /// The least fuel with which a call completes (or the maximum, if it never does), and the
    /// call's time.
    fn run(&self, module: &CostlyModule) -> (u32, f64) {
        let (_, state) = self.deploy(module, 1);
        assert!(
            state.contract(CONTRACT).is_some(),
            "{}: {:?}",
            module.name,
            assemble(&module.code).err()
        );
        let (mut starved, mut fuel) = (0, MAX_FUEL);
        while fuel - starved > fuel / 100 {
            let middle = starved.midpoint(fuel);
            if self.call(&state, middle, 1, 1).1 { starved = middle } else { fuel = middle }
        }
        (fuel, self.call(&state, fuel, (3 * MAX_FUEL / fuel).min(1000).into(), 15).0)
    }
}

fn main() -> ExitCode {
    let (net, key) = (Testnet::new(4, 2), SigningKey::from_seed([1; 32]));
    let mut config =
        LedgerConfig::new(net.genesis.clone(), HERE, key.verifying_key().0.to_vec().into());
    (config.state_quota, config.state_bytes) = (u64::MAX, u64::MAX);
    let bench = Bench { net, key, genesis: LedgerState::new(config) };
    if let Ok(Ok(index)) = std::env::var(WEIGH).map(|it| it.parse::<usize>()) {
        let module = &costly_modules::costly_to_deploy()[index];
        let copies = |count| Vec::from_iter((0..count).map(|_| bench.deploy(module, 1).1));
        // The first copies fill the memory that generating the modules has freed.
        let (_first, before) = (copies(64), resident_bytes());
        let _second = copies(32);
        print!("{}", (resident_bytes() - before) / 32.0);
        return ExitCode::SUCCESS;
    }
    let plain = (0..5).map(|_| bench.run(&costly_modules::plain_loop()));
    let plain = plain.map(|(fuel, ns)| ns / f64::from(fuel)).fold(f64::MAX, f64::min);
    println!("A plain loop takes {plain:.2} ns for each unit of fuel.\n");
    println!(
        "| module | fuel | microseconds | times a plain loop | memory kept / charged |\n| --- | --- | --- | --- | --- |"
    );
    let mut worst = 0f64;
    let mut report = |verb, name: &str, fuel: u64, ns: f64, kept: String| {
        let ratio = ns / fuel as f64 / plain;
        worst = worst.max(ratio);
        println!("| {verb}: {name} | {fuel} | {:.1} | {ratio:.2} | {kept} |", ns / 1e3);
    };
    let example = CostlyModule { name: "the example".into(), code: netting::code() };
    for (verb, modules) in [
        ("run", vec![example]),
        ("run", costly_modules::costly_to_run()),
        ("start", costly_modules::costly_to_start()),
    ] {
        for module in modules {
            let (fuel, ns) = bench.run(&module);
            report(verb, &module.name, fuel.into(), ns, String::new());
        }
    }
    for (index, module) in costly_modules::costly_to_deploy().iter().enumerate() {
        let (ns, state) = bench.deploy(module, 5);
        let share = match state.contract(CONTRACT) {
            Some(_) => {
                format!("{:.2}", memory_kept(index) / state.state_bytes(AccountId(0)) as f64)
            }
            None => "rejected".into(),
        };
        report("deploy", &module.name, deploy_fuel(module.code.len()), ns, share);
    }
    println!("\nThe worst is {worst:.2} times a plain loop, and the limit is {LIMIT}.");
    if worst <= LIMIT { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

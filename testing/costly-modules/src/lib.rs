//! Generated worst cases: modules that are as costly as they can be made to run, start, compile or
//! keep. The ledger's `benches/prices.rs` measures the prices against them, and hostile users send them in tests.

use bytes::Bytes;
use tidewater_ledger_state::{MAX_CODE, MAX_FUEL};

/// A generated module.
#[derive(Clone, Debug)]
pub struct CostlyModule {
    /// What it does.
    pub name: String,
    /// Its binary code.
    pub code: Bytes,
}

/// The host functions and their types.
const HOST: [(&str, &str); 6] = [
    ("time_ms", "(result i64)"),
    ("input", "(param i32 i32)"),
    ("get", "(param i32 i32 i32 i32) (result i32)"),
    ("set", "(param i32 i32 i32 i32)"),
    ("reply", "(param i32 i32)"),
    ("call", "(param i32 i64 i32 i32)"),
];

/// A module with `pages` of memory, further `fields`, and a handler with this `body`.
fn module(name: &str, pages: u32, fields: &str, body: &str) -> CostlyModule {
    let used = HOST.iter().filter(|(name, _)| body.contains(&format!("${name}")));
    let imports = String::from_iter(
        used.map(|(name, kind)| format!(r#"(import "tidewater" "{name}" (func ${name} {kind}))"#)),
    );
    let source = format!(
        r#"(module {imports} {fields} (memory (export "memory") {pages})
           (func $handle (export "handle") (local $n i32) (local $x i64) (local $f f64) {body}))"#
    );
    let code = wat::parse_str(source).expect("the generated text is well formed").into();
    CostlyModule { name: name.into(), code }
}

/// A module that repeats `step` until its fuel is gone.
fn repeating(name: &str, pages: u32, fields: &str, step: &str) -> CostlyModule {
    module(name, pages, fields, &format!("(loop {} br 0)", format!("{step} ").repeat(50)))
}

/// The measure of all the others: a loop that does nothing.
pub fn plain_loop() -> CostlyModule {
    module("plain loop", 0, "", "(loop br 0)")
}

/// A module that answers every call with as many bytes as [`MAX_FUEL`] pays for.
pub fn largest_reply() -> CostlyModule {
    let bytes = MAX_FUEL / 17;
    module("largest reply", 1, "", &format!("(call $reply (i32.const 0) (i32.const {bytes}))"))
}

/// A module that passes each call on, with the fuel that is left. Its input names the contract
/// (8 bytes) and then the ledger (2 bytes), both in little-endian order.
pub fn forwarder() -> CostlyModule {
    let body = "(call $input (i32.const 0) (i32.const 10))
        (call $call (i32.load16_u (i32.const 8)) (i64.load (i32.const 0)) (i32.const 0) (i32.const 0))";
    module("forwarder", 1, "", body)
}

/// A module that stores 48 KiB under new keys in each call. It needs 20,000 fuel.
pub fn storage_filler() -> CostlyModule {
    let write = "(i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1)))
        (call $set (i32.const 0) (i32.const 4) (i32.const 0) (i32.const 16384))";
    let counter = "(i32.const 0) (i32.const 0) (i32.const 0) (i32.const 4)";
    let body = format!("(drop (call $get {counter})) {} (call $set {counter})", write.repeat(3));
    module("large values", 1, "", &body)
}

/// Valid modules whose calls take as long as possible for their fuel.
pub fn costly_to_run() -> Vec<CostlyModule> {
    let zero = "(i32.const 0)";
    let table =
        "(type $t (func)) (table 1024 funcref) (func $nothing) (elem (i32.const 0) $nothing)";
    let random = "(local.tee $n (i32.add (i32.mul (local.get $n) (i32.const 1664525)) (i32.const 1013904223)))";
    let loads = "i32.load ".repeat(8);
    let spread = format!("(i32.shr_u {random} (i32.const 12))");
    let subnormal = "(local.set $f (f64.const 1e-310)) (loop local.get $f";
    let float = |step: &str| format!("{subnormal} {} drop br 0)", step.repeat(50));
    let locals = format!("(func $f (local {}))", "i64 ".repeat(256));
    let (parameters, arguments) = ("i64 ".repeat(16), "local.get $x ".repeat(16));
    let targets = String::from_iter((0..16).map(|depth| format!("{depth} ")));
    let jump = format!(
        "{} (br_table {targets} (i32.shr_u {random} (i32.const 28))) {}",
        "block ".repeat(16),
        "end (local.set $x (i64.const 1)) ".repeat(16)
    );
    let pair = |key: u32| {
        format!(
            "(i32.store (i32.const {}) {random}) (call $set {zero} (i32.const {key}) {zero} (i32.const 1))",
            key - 4
        )
    };
    let fill = |key, count: u32| {
        let next = "(local.tee $x (i64.add (local.get $x) (i64.const 1)))";
        format!("(loop {} (br_if 0 (i64.lt_u {next} (i64.const {count}))))", pair(key))
    };
    let lookups = |key: u32| {
        let get = format!("(drop (call $get {zero} (i32.const {key}) {zero} {zero}))");
        format!("{} (loop (i32.store (i32.const {}) {random}) {get} br 0)", fill(key, 500), key - 4)
    };
    vec![
        repeating("host calls", 0, "", "(drop (call $time_ms))"),
        repeating("empty inputs", 1, "", &format!("(call $input {zero} {zero})")),
        repeating("failed growth", 0, "", "(drop (memory.grow (i32.const 60000)))"),
        repeating("growth by nothing", 0, "", "(drop (memory.grow (i32.const 0)))"),
        module("growth by pages", 0, "", &"(drop (memory.grow (i32.const 1)))".repeat(32)),
        repeating(
            "large copies",
            32,
            "",
            &format!("(memory.copy (i32.const 1) {zero} (i32.const 2000000))"),
        ),
        repeating(
            "small copies",
            1,
            "",
            &format!("(memory.copy (i32.const 1) {zero} (i32.const 63))"),
        ),
        repeating("fills", 32, "", &format!("(memory.fill {zero} {zero} (i32.const 2000000))")),
        repeating(
            "table copies",
            0,
            table,
            &format!("(table.copy (i32.const 1) {zero} (i32.const 1000))"),
        ),
        repeating(
            "table fills",
            0,
            table,
            &format!("(table.fill {zero} (ref.func $nothing) (i32.const 1000))"),
        ),
        repeating("table growth", 0, table, "(drop (table.grow (ref.null func) (i32.const 1)))"),
        repeating("table reads", 0, table, &format!("(table.set {zero} (table.get {zero}))")),
        repeating("calls", 0, table, "(call $nothing)"),
        repeating("indirect calls", 0, table, &format!("(call_indirect (type $t) {zero})")),
        repeating("many locals", 0, &locals, "(call $f)"),
        repeating(
            "many arguments",
            0,
            &format!("(func $f (param {parameters}))"),
            &format!("{arguments} call $f"),
        ),
        module("tail calls", 0, "", "(return_call $handle)"),
        module("deep recursion", 0, "", "(call $handle)"),
        repeating("short branches", 0, "", "(block (br_if 0 (local.get $n))) (block (br 0))"),
        repeating(
            "extensions",
            0,
            "",
            &format!("local.get $x {} local.set $x", "i64.eqz i64.extend_i32_s ".repeat(10)),
        ),
        repeating(
            "comparisons of two",
            0,
            "",
            &format!("local.get $n {} local.set $n", "local.get $n i32.lt_u ".repeat(20)),
        ),
        repeating(
            "rotations",
            0,
            "",
            &format!("local.get $n {} local.set $n", "local.get $n i32.rotl ".repeat(20)),
        ),
        repeating("nested loops", 0, "", "loop loop loop loop end end end end"),
        repeating(
            "random branches",
            0,
            "",
            &format!("(if (i32.lt_s {random} {zero}) (then (local.set $x (i64.const 1))))"),
        ),
        repeating("random jumps", 0, "", &jump),
        repeating(
            "random loads",
            32,
            "",
            &format!("(local.set $n (i32.add {spread} {loads} (local.get $n)))"),
        ),
        repeating(
            "divisions",
            0,
            "",
            "(local.set $x (i64.rem_s (i64.const 0x7fffffffffffffff) (i64.or (local.get $x) (i64.const 3))))",
        ),
        repeating(
            "bit counts",
            0,
            "",
            &format!("local.get $x {} local.set $x", "i64.popcnt ".repeat(20)),
        ),
        repeating(
            "conversions",
            0,
            "",
            &format!(
                "local.get $x {} local.set $x",
                "f64.convert_i64_u i64.trunc_sat_f64_u ".repeat(10)
            ),
        ),
        repeating(
            "comparisons",
            0,
            "",
            &format!("local.get $n {} local.set $n", "i32.eqz i32.extend8_s ".repeat(10)),
        ),
        repeating(
            "reinterpretations",
            0,
            "",
            &format!(
                "local.get $x {} local.set $x",
                "f64.reinterpret_i64 f64.neg i64.reinterpret_f64 ".repeat(10)
            ),
        ),
        module("subnormal products", 0, "", &float("f64.const 1.0001 f64.mul ")),
        module("subnormal quotients", 0, "", &float("f64.const 1.0001 f64.div ")),
        module("roundings", 0, "", &float("f64.nearest ")),
        module("short keys written", 1, "", &fill(4, 1500)),
        module("long keys written", 1, "", &fill(256, 1000)),
        module("short keys read", 1, "", &lookups(4)),
        module("long keys read", 1, "", &lookups(256)),
        storage_filler(),
        largest_reply(),
        module("empty reply", 1, "", &format!("(call $reply {zero} {zero})")),
    ]
}

/// Valid modules that do nothing, and take as long as possible to start.
pub fn costly_to_start() -> Vec<CostlyModule> {
    let with = |name, fields: String| module(name, 1, &fields, "");
    let import = r#"(import "tidewater" "input_size" (func (result i32)))"#;
    let export = |n| format!(r#"(export "{n}{}" (func $handle))"#, "x".repeat(8000));
    vec![
        module("smallest", 0, "", ""),
        module("trap", 0, "", "unreachable"),
        module("one page", 1, "", ""),
        module("all memory", 32, "", ""),
        with("imports", import.repeat(32)),
        with("long exports", String::from_iter((0..30).map(export))),
        with("functions", format!("(func {})", "nop ".repeat(40)).repeat(5000)),
        with("globals", "(global (mut i32) (i32.const 0))".repeat(1000)),
        with("data segments", r#"(data (i32.const 0) "x")"#.repeat(1000)),
        with("data", format!(r#"(data (i32.const 0) "{}")"#, "x".repeat(65_000)).repeat(4)),
        with("element segments", "(elem func $handle)".repeat(1000)),
        with("elements", format!("(elem func {})", "0 ".repeat(100_000))),
    ]
}

/// Modules of nearly [`MAX_CODE`] bytes that are slow to compile or large once compiled. Some are
/// beyond a bound, so that only their rejection takes time.
pub fn costly_to_deploy() -> Vec<CostlyModule> {
    let room = MAX_CODE - 1024;
    // `step` takes `bytes` in the binary, and is repeated to fill the module.
    let filled = |name, before: &str, step: &str, bytes: usize, after: &str| {
        let body = format!("{before} {} {after} unreachable", step.repeat(room / bytes));
        module(name, 1, "(func $f (result i32) i32.const 0)", &body)
    };
    let (operands, wide) = ("local.get $n ".repeat(60), "i64 ".repeat(32));
    let nest = format!("{}{}", "block ".repeat(1000), "end ".repeat(1000));
    let locals = format!("(func (local {}) {})", "i64 ".repeat(256), "nop ".repeat(36));
    let function = |step: &str, count| {
        format!("(func (param i32) (result i32) local.get 0 {})", step.repeat(count))
    };
    let (branches, unary) = (
        function("local.get 0 br_if 0 ", 100),
        function("f32.reinterpret_i32 i32.trunc_sat_f32_u ", 133),
    );
    let types = (0..25_000).map(|n: u32| {
        let kinds =
            (0..8).map(|place| ["i32 ", "i64 ", "f32 ", "f64 "][(n >> (2 * place)) as usize % 4]);
        format!("(type (func (param {})))", String::from_iter(kinds))
    });
    let exports = (0..30_000).map(|n| format!(r#"(export "{n:x}" (func $handle))"#));
    vec![
        filled("unary operators", "local.get $n", "i32.clz ", 1, ""),
        filled("calls", "", "call $f drop ", 3, ""),
        filled(
            "branches with a value",
            "block (result i32) local.get $n",
            "local.get $n br_if 0 ",
            4,
            "end",
        ),
        filled(
            "branch targets",
            "block (result i32) block (result i32) call $f call $f br_table",
            "0 1 ",
            4,
            "end end",
        ),
        filled("blocks over operands", &operands, "block end ", 3, ""),
        filled("loops over operands", &operands, "loop end ", 3, ""),
        filled("conditions", &operands, "local.get $n if end ", 5, ""),
        filled("writes under operands", &operands, "local.get $n local.tee $n drop ", 5, ""),
        filled("nested blocks", "", &nest, 3000, ""),
        module("functions of branches", 1, &branches.repeat(room / 420), ""),
        module("functions of unary operators", 1, &unary.repeat(room / 420), ""),
        filled("growth", "local.get $n", "memory.grow ", 2, ""),
        module("functions with locals", 1, &locals.repeat(5500), ""),
        module("elements", 1, &format!("(elem func {})", "0 ".repeat(room)), ""),
        module("all memory", 32, "", ""),
        module("too many types", 1, &String::from_iter(types.take(23_000)), ""),
        module("too many exports", 1, &String::from_iter(exports), ""),
        filled("too many operands", "", "local.get $n ", 2, ""),
        filled(
            "too many results",
            &format!("block (result {wide}) {}", "local.get $x ".repeat(32)),
            "local.get $n br_if 0 ",
            4,
            "end",
        ),
    ]
}

//! The `tidewater-harness` binary, which plays scenarios and runs the attackers.

fn main() -> std::process::ExitCode {
    tidewater_harness::commands::main()
}

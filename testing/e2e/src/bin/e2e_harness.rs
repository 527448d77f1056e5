//! A copy of `tidewater-harness`, for the same reason as `e2e_tidewater`.

fn main() -> std::process::ExitCode {
    tidewater_harness::commands::main()
}

//! The `tidewater` binary, which operators install.

fn main() -> std::process::ExitCode {
    tidewater::main()
}

//! A copy of `tidewater`. Cargo builds only a package's own binaries for its tests, so this one is never stale.

fn main() -> std::process::ExitCode {
    tidewater::main()
}

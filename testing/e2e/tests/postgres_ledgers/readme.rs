//! The README's `psql` session, typed as it stands there.

use tidewater_postgres::Login;

use crate::driver::eventually;
use crate::{psql, rows, start};

#[test]
fn a_payment_from_psql_arrives_as_the_readme_shows_and_has_a_proof() {
    let (workspace, _up, [london, frankfurt]) = start();
    let blocks = include_str!("../../../../README.md").split("```psql\n").skip(1);
    let mut statements = 0;
    for block in blocks.map(|block| block.split("```").next().unwrap()) {
        let (prompt, rest) = block.split_once("=> ").unwrap();
        let (sql, shown) = rest.split_once(";\n").unwrap();
        let url = if prompt == "london" { &london } else { &frankfurt }.url(Login::App);
        let lines = |text: &str| Vec::from_iter(text.lines().map(|it| it.trim_end().to_owned()));
        // The payment has a key, so repeating it is as harmless as repeating a query.
        eventually(|| lines(&psql(&url, &["--pset=footer=off"], sql)) == lines(shown));
        statements += 1;
    }
    assert_eq!(statements, 3);

    rows(&london.url(Login::Owner), "select tidewater_private.prune(now() - interval '1 hour')");
    // The agent stores what a proof needs one step after the outcome.
    eventually(|| workspace.attempt("proof 0/1/0 --from-source --out payment.proof").0);
    workspace.run(
        "verify payment.proof --accept source-says-delivered --network .tidewater/network.toml",
    );
}

//! Serves the explorer's files from the binary. A content security policy lets the browser run no
//! other script.

use axum::{Router, routing::get};

const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'";
const SCRIPT: &str = "text/javascript";

const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../web/index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("../../web/icon.svg")),
    ("/style.css", "text/css", include_str!("../../web/style.css")),
    ("/api.js", SCRIPT, include_str!("../../web/api.js")),
    ("/chart.js", SCRIPT, include_str!("../../web/chart.js")),
    ("/dom.js", SCRIPT, include_str!("../../web/dom.js")),
    ("/format.js", SCRIPT, include_str!("../../web/format.js")),
    ("/ledgers.js", SCRIPT, include_str!("../../web/ledgers.js")),
    ("/limits.js", SCRIPT, include_str!("../../web/limits.js")),
    ("/main.js", SCRIPT, include_str!("../../web/main.js")),
    ("/map.js", SCRIPT, include_str!("../../web/map.js")),
    ("/message.js", SCRIPT, include_str!("../../web/message.js")),
    ("/names.js", SCRIPT, include_str!("../../web/names.js")),
    ("/overview.js", SCRIPT, include_str!("../../web/overview.js")),
    ("/patch.js", SCRIPT, include_str!("../../web/patch.js")),
    ("/records.js", SCRIPT, include_str!("../../web/records.js")),
    ("/search.js", SCRIPT, include_str!("../../web/search.js")),
    ("/send.js", SCRIPT, include_str!("../../web/send.js")),
    ("/statement.js", SCRIPT, include_str!("../../web/statement.js")),
    ("/timeline.js", SCRIPT, include_str!("../../web/timeline.js")),
    ("/verdict.js", SCRIPT, include_str!("../../web/verdict.js")),
];

pub fn routes() -> Router {
    FILES.iter().fold(Router::new(), |routes, &(path, media_type, content)| {
        let headers = [
            ("content-type", media_type),
            ("content-security-policy", POLICY),
            ("x-content-type-options", "nosniff"),
            ("cache-control", "no-cache"),
        ];
        routes.route(path, get((headers, content)))
    })
}

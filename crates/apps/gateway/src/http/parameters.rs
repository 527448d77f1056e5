//! Refuses a query that its route would misread. A parameter narrows an answer, so one that is ignored
//! gives the caller more than it asked for. The OpenAPI document says which parameters a route has.

use std::borrow::Cow;

use axum::http::Uri;
use percent_encoding::percent_decode_str;
use utoipa::openapi::{OpenApi, RefOr, path::ParameterIn};

use super::problem::{HttpResult, ProblemKind};

/// The template of each route's path, with the names of its query's parameters.
pub struct Parameters(Vec<(String, Vec<String>)>);

impl Parameters {
    pub fn of(description: &OpenApi) -> Self {
        let routes = description.paths.paths.iter().map(|(template, path)| {
            let operations = [&path.get, &path.post].into_iter().flatten();
            let names = operations.flat_map(|it| it.parameters.iter().flatten()).filter_map(|it| {
                let RefOr::T(parameter) = it else { return None };
                (parameter.parameter_in == ParameterIn::Query).then(|| parameter.name.clone())
            });
            (template.clone(), names.collect())
        });
        Self(routes.collect())
    }

    pub fn check(&self, uri: &Uri) -> HttpResult<()> {
        let Some(query) = uri.query() else { return Ok(()) };
        let Some((_, known)) = self.0.iter().find(|it| has_template(uri.path(), &it.0)) else {
            return Ok(());
        };
        for pair in query.split('&').filter(|it| !it.is_empty()) {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            let name = decode(name, "a parameter's name")?;
            if !known.iter().any(|it| *it == name) {
                let known = if known.is_empty() { "none".into() } else { known.join(", ") };
                let detail = format!("this route has no parameter {name:?}: it takes {known}");
                return Err(ProblemKind::Malformed.because(detail));
            }
            decode(value, &name)?;
        }
        Ok(())
    }
}

fn has_template(path: &str, template: &str) -> bool {
    let mut parts = path.split('/');
    let matches =
        |wanted: &str| parts.next().is_some_and(|it| wanted.starts_with('{') || it == wanted);
    template.split('/').all(matches) && parts.next().is_none()
}

/// The route's own parser would replace the bytes that are not UTF-8, and search for something else.
fn decode<'a>(text: &'a str, what: &str) -> HttpResult<Cow<'a, str>> {
    let decoded = percent_decode_str(text).decode_utf8();
    decoded.map_err(|_| ProblemKind::Malformed.because(format!("{what} is not in UTF-8")))
}

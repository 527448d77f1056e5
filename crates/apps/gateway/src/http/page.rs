//! Paging. A cursor names the last item seen, so items that arrive meanwhile shift nothing.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::problem::{Answer, Kind};

const LONGEST: u16 = 256;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The `next` of the page before.
    after: Option<String>,
    /// At most so many items.
    #[param(minimum = 1, maximum = 256)]
    limit: Option<u16>,
}

/// Some items. An empty page is the end, for now.
#[derive(Serialize, ToSchema)]
pub struct Page<T: ToSchema> {
    items: Vec<T>,
    /// What to pass as `after` for the following page.
    next: Option<String>,
}

impl Paging {
    pub fn limit(&self) -> Answer<usize> {
        match self.limit.unwrap_or(LONGEST) {
            limit @ 1..=LONGEST => Ok(limit.into()),
            _ => Err(Kind::Malformed.because(format!("`limit` is from 1 to {LONGEST}"))),
        }
    }

    pub fn after<C>(&self, parse: impl Fn(&str) -> Option<C>) -> Answer<Option<C>> {
        let unknown = || Kind::NotFound.because("`after` is no cursor of this list");
        self.after.as_deref().map(|text| parse(text).ok_or_else(unknown)).transpose()
    }

    /// The first of `items`, each of which comes with its cursor.
    pub fn page<T: ToSchema>(self, items: impl Iterator<Item = (String, T)>) -> Answer<Page<T>> {
        let (mut cursors, items): (Vec<_>, _) = items.take(self.limit()?).unzip();
        Ok(Page { items, next: cursors.pop().or(self.after) })
    }
}

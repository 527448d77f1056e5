//! Cursor-based paging. A cursor names the last item returned, so new items never shift a page.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::problem::{HttpResult, ProblemKind};

const LONGEST: u16 = 256;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The `next` value of the previous page.
    after: Option<String>,
    /// The largest number of items to return.
    #[param(minimum = 1, maximum = 256)]
    limit: Option<u16>,
}

/// One page of a list. An empty page means that there are no more items for now.
#[derive(Serialize, ToSchema)]
pub struct Page<T: ToSchema> {
    items: Vec<T>,
    /// What to pass as `after` for the following page.
    next: Option<String>,
}

impl Paging {
    pub fn limit(&self) -> HttpResult<usize> {
        match self.limit.unwrap_or(LONGEST) {
            limit @ 1..=LONGEST => Ok(limit.into()),
            _ => Err(ProblemKind::Malformed.because(format!("`limit` is from 1 to {LONGEST}"))),
        }
    }

    pub fn after<C>(&self, parse: impl Fn(&str) -> Option<C>) -> HttpResult<Option<C>> {
        let unknown = || ProblemKind::NotFound.because("`after` is no cursor of this list");
        self.after.as_deref().map(|text| parse(text).ok_or_else(unknown)).transpose()
    }

    /// Builds a page without items, whose cursor has advanced to `next`.
    pub fn empty_page<T: ToSchema>(self, next: String) -> HttpResult<Page<T>> {
        self.limit().map(|_| Page { items: Vec::new(), next: Some(next) })
    }

    /// Builds a page from the first of `items`, each of which comes with its cursor.
    pub fn page<T: ToSchema>(
        self,
        items: impl Iterator<Item = (String, T)>,
    ) -> HttpResult<Page<T>> {
        let (mut cursors, items): (Vec<_>, _) = items.take(self.limit()?).unzip();
        Ok(Page { items, next: cursors.pop().or(self.after) })
    }
}

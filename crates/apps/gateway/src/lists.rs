//! Lists of names in a sentence.

/// The most items that [`abridged`] names.
const MAX_NAMED: usize = 40;

/// Joins the items with commas, as in `0, 2, 5`.
pub fn comma_separated(items: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}

/// Like [`comma_separated`], but a long list ends with how many more there are.
pub fn abridged(items: impl IntoIterator<Item = impl ToString>) -> String {
    let mut items = items.into_iter();
    match (comma_separated(items.by_ref().take(MAX_NAMED)), items.count()) {
        (named, 0) => named,
        (named, more) => format!("{named} and {more} more"),
    }
}

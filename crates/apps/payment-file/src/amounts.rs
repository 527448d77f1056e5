//! Amounts as spreadsheets write them. None is guessed at, and none is rounded.

/// The sign before an amount's decimals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalMark {
    /// As in `1,234.50`.
    Point,
    /// As in `1.234,50`.
    Comma,
}

/// What may separate thousands, besides the mark that is not the decimal one.
const SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

/// Whether `text` could stand before the first separator of thousands.
fn is_first_group(text: &str) -> bool {
    is_digits(text) && text.len() <= 3 && !text.starts_with('0')
}

/// Rewrites an amount with digits and at most one point. Without a `mark`, it must be so already, and
/// its point must not look like a separator of thousands.
pub fn plain(text: &str, mark: Option<DecimalMark>) -> Result<String, String> {
    let (decimal, other, example) = match mark {
        Some(DecimalMark::Comma) => (',', '.', "1234,50 or 1.234,50"),
        _ => ('.', ',', "1234.50 or 1,234.50"),
    };
    let is_separator = |it: char| it == other || SEPARATORS.contains(&it);
    if text.split_once(['e', 'E']).is_some_and(|it| it.0.ends_with(|c: char| c.is_ascii_digit())) {
        return Err(format!(
            "the amount {text:?} has an exponent or a unit, and may have been rounded: save it as a plain number"
        ));
    }
    if !text.chars().all(|it| it.is_ascii_digit() || it == decimal || is_separator(it)) {
        return Err(format!("the amount {text:?} may have only digits and separators"));
    }
    let (whole, fraction) = text.split_once(decimal).map_or((text, None), |it| (it.0, Some(it.1)));
    let may_be_thousands = is_first_group(whole) && fraction.is_some_and(|it| it.len() == 3);
    if mark.is_none() && (text.contains(is_separator) || may_be_thousands) {
        return Err(format!(
            "the amount {text:?} is ambiguous: add --decimal point if the file writes 1,234.50, or --decimal comma if it writes 1.234,50"
        ));
    }
    let groups = Vec::from_iter(whole.split(is_separator));
    let is_grouped = is_first_group(groups[0]) && groups[1..].iter().all(|it| it.len() == 3);
    if !groups.iter().copied().chain(fraction).all(is_digits) || groups.len() > 1 && !is_grouped {
        return Err(format!("the amount {text:?} is not written like {example}"));
    }
    Ok(groups.concat() + &fraction.map(|it| format!(".{it}")).unwrap_or_default())
}

/// The shortest spelling of a plain number, so that equal numbers have equal text.
pub fn shortest(number: &str) -> String {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let (whole, fraction) = (whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
    format!("{whole:0>1}{}{fraction}", if fraction.is_empty() { "" } else { "." })
}

//! Reads XML as a stream of elements, in bounded depth and without entities of its own.

use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::Event;
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, XmlVersion};

use crate::Invalid;

/// The deepest nesting of elements.
pub const MAX_DEPTH: usize = 32;

/// An element that has ended.
pub struct Element<'a> {
    /// The local names from the root down to it, each after a slash.
    pub path: &'a str,
    /// The line on which it begins.
    pub line: usize,
    /// Its text, without white space around it. It is empty if the element has children.
    pub text: &'a str,
    /// Its attribute `Ccy`, or nothing.
    pub currency: &'a str,
}

/// An element that has begun.
struct Open {
    parent_path_length: usize,
    line: usize,
    currency: String,
    has_children: bool,
}

/// Whether a character can stand in one line of XML text.
pub fn is_printable(character: char) -> bool {
    !character.is_control() && !matches!(character, '\u{fffe}' | '\u{ffff}')
}

/// Calls `visit` at the end of each element, and returns the root's namespace.
pub fn walk(
    document: &str,
    mut visit: impl FnMut(Element) -> Result<(), String>,
) -> Result<String, Invalid> {
    let mut reader = NsReader::from_str(document);
    reader.config_mut().expand_empty_elements = true;
    let (mut path, mut text, mut open) = (String::new(), String::new(), Vec::<Open>::new());
    let (mut root, mut line, mut counted) = (None, 1, 0);
    loop {
        let position = reader.buffer_position() as usize;
        line += document.as_bytes()[counted..position].iter().filter(|it| **it == b'\n').count();
        counted = position;
        let invalid = |cause: &dyn std::fmt::Display| Invalid::at(line, cause);
        match reader.read_resolved_event().map_err(|it| invalid(&it))? {
            (namespace, Event::Start(start)) => {
                if open.len() == MAX_DEPTH {
                    return Err(invalid(&format!("elements may nest at most {MAX_DEPTH} deep")));
                }
                if open.is_empty() {
                    let name = if let ResolveResult::Bound(it) = namespace { it.0 } else { "" };
                    if root.replace(name.to_owned()).is_some() {
                        return Err(invalid(&"a second document begins"));
                    }
                }
                let currency = start.try_get_attribute("Ccy").map_err(|it| invalid(&it))?;
                let currency = currency.map(|it| it.normalized_value(XmlVersion::Explicit1_0));
                let currency = currency.transpose().map_err(|it| invalid(&it))?.unwrap_or_default();
                open.last_mut().into_iter().for_each(|parent| parent.has_children = true);
                let (parent_path_length, currency) = (path.len(), currency.into());
                open.push(Open { parent_path_length, line, currency, has_children: false });
                path.extend(["/", start.local_name().into_inner()]);
                text.clear();
            }
            (_, Event::End(_)) => {
                let Open { parent_path_length, line, currency, has_children } =
                    open.pop().ok_or_else(|| invalid(&"an element ends that has not begun"))?;
                let value = if has_children { "" } else { text.trim() };
                visit(Element { path: &path, line, text: value, currency: &currency })
                    .map_err(|cause| Invalid::at(line, cause))?;
                path.truncate(parent_path_length);
                text.clear();
            }
            (_, Event::Text(part)) => text.push_str(&part),
            (_, Event::CData(part)) => text.push_str(&part),
            (_, Event::GeneralRef(name)) => {
                match name.resolve_char_ref().map_err(|it| invalid(&it))? {
                    Some(character) => text.push(character),
                    None => text.push_str(
                        resolve_xml_entity(&name)
                            .ok_or_else(|| invalid(&"an entity is unknown"))?,
                    ),
                }
            }
            (_, Event::DocType(_)) => return Err(invalid(&"a DOCTYPE is not allowed")),
            (_, Event::Eof) => {
                let root = root.filter(|_| open.is_empty());
                return root.ok_or_else(|| invalid(&"the file ends before its document does"));
            }
            (_, Event::Empty(_) | Event::Comment(_) | Event::Decl(_) | Event::PI(_)) => {}
        }
    }
}

use std::fs;
use std::ops::Range;
use std::path::Path;

use tidewater_protocol::{Digest, Encode, LedgerId};

use super::*;
use crate::sends::Takes;
use crate::state::{StepFlags, StepInput};

/// An idle step of a ledger with 127 lanes, in the history with this name.
pub fn entry(history: &str, step: u64) -> Entry {
    let digest = |step: u64| Digest::of(&(history, step).to_bytes());
    let destinations =
        (0..127).map(|it| format!("ledger-{it}")).filter(|_| !step.is_multiple_of(3)).collect();
    let input = StepInput {
        parent: digest(step - 1),
        time_ms: step * 1000,
        takes: Takes { destinations, max_sends: 8, max_bytes: 9 },
        seed: Some(digest(step)),
        flags: Some(StepFlags::default()),
        ..StepInput::default()
    };
    Entry { step, digest: digest(step), input, result: step.to_bytes() }
}

fn journal(folder: &Path) -> Journal {
    let mut journal = Journal::new(folder.into(), Digest::default());
    journal.segment_bytes = 5000;
    journal
}

fn append(journal: &mut Journal, history: &str, steps: Range<u64>) {
    steps.for_each(|step| journal.lock().unwrap().append(&[entry(history, step)]).unwrap());
}

#[track_caller]
fn assert_holds(folder: &Path, expected: impl IntoIterator<Item = Entry>) {
    let bytes = |it: Entry| (it.step, it.digest, it.result, it.input).to_bytes();
    let segments = Catalog::read(folder).unwrap().segments;
    let found = segments.iter().flat_map(|it| it.entries().unwrap());
    assert!(found.map(bytes).eq(expected.into_iter().map(bytes)));
}

fn summary(folder: &Path, now_ms: u64, keep_bytes: Option<u64>) -> JournalSummary {
    JournalSummary::new(&Catalog::read_heads(folder).unwrap(), now_ms, 1_000_000, keep_bytes)
}

#[test]
fn a_write_that_is_torn_at_any_byte_loses_only_its_own_step() {
    let folder = tempfile::tempdir().unwrap();
    append(&mut journal(folder.path()), "a", 2..3);
    let path = catalog::segment_path(folder.path(), 0);
    let shown = fs::read(&path).unwrap().len();
    append(&mut journal(folder.path()), "a", 3..4);
    let whole = fs::read(&path).unwrap();
    for (length, filler) in (shown..whole.len()).zip([0, 50, 500].into_iter().cycle()) {
        fs::write(&path, [&whole[..length], &vec![0xee; filler]].concat()).unwrap();
        let mut reopened = journal(folder.path());
        assert_eq!(reopened.lock().unwrap().tip().unwrap().step, 2);
        append(&mut reopened, "a", 3..5);
        assert_holds(folder.path(), (2..5).map(|it| entry("a", it)));
        _ = fs::remove_file(catalog::segment_path(folder.path(), 1));
    }
}

#[test]
fn a_new_segment_that_is_torn_hides_no_earlier_step() {
    for length in [0, 30, 150] {
        let folder = tempfile::tempdir().unwrap();
        let mut small = journal(folder.path());
        small.segment_bytes = 0;
        append(&mut small, "a", 1..4);
        let file = fs::File::options().write(true).open(catalog::segment_path(folder.path(), 2));
        file.unwrap().set_len(length).unwrap();
        assert_eq!(small.lock().unwrap().tip().unwrap().step, 2);
        append(&mut small, "a", 3..5);
        assert_holds(folder.path(), (1..5).map(|it| entry("a", it)));
        assert_eq!(summary(folder.path(), 0, None).gaps, []);
    }
}

#[test]
fn two_agents_that_share_a_journal_write_in_turn_and_another_ledger_not_at_all() {
    let folder = tempfile::tempdir().unwrap();
    let (mut first, mut second) = (journal(folder.path()), journal(folder.path()));
    for start in (1..100).step_by(20) {
        append(&mut first, "a", start..start + 3);
        append(&mut second, "a", start + 3..start + 20);
    }
    assert_holds(folder.path(), (1..101).map(|it| entry("a", it)));
    let writer = first.lock().unwrap();
    assert!(matches!(second.lock(), Err(AgentError::JournalInUse(_))));
    drop(writer);
    let mut foreign = Journal::new(folder.path().into(), Digest::of(b"another ledger"));
    assert!(matches!(foreign.lock(), Err(AgentError::ForeignJournal(_))));
}

#[test]
fn a_gap_is_shown_until_the_owner_names_a_later_backup() {
    let folder = tempfile::tempdir().unwrap();
    let config = Config::new("".into(), LedgerId(0), "".into(), ([0; 4], 0).into());
    let config = Config { journal: Some(folder.path().into()), ..config };
    append(&mut journal(folder.path()), "a", 1..40);
    append(&mut journal(folder.path()), "a", 50..120);
    let found = summary(folder.path(), 120_000, None);
    assert_eq!((found.first_step, found.reach_ms), (Some(50), 70_000));
    assert!(found.gaps.into_iter().eq(std::iter::once(40..50)));

    assert!(matches!(inspect_journal(&config, Some(120)), Err(AgentError::FutureBackup { .. })));
    assert_eq!(inspect_journal(&config, Some(38)).unwrap().1.gaps.len(), 1);
    for backup in 49..120 {
        let (newest, found) = inspect_journal(&config, Some(backup)).unwrap();
        assert_eq!((newest, found.gaps), (119, vec![]));
        assert!((backup - 20..=backup + 1).contains(&found.first_step.unwrap()), "{backup}");
    }
}

#[test]
fn only_a_journal_with_keep_bytes_prunes_itself() {
    let [whole, bounded] = [None, Some(12_000)].map(|keep_bytes| {
        let folder = tempfile::tempdir().unwrap();
        let mut journal = journal(folder.path());
        journal.keep_bytes = keep_bytes;
        append(&mut journal, "a", 1..300);
        summary(folder.path(), 300_000, keep_bytes)
    });
    assert_eq!(whole.first_step, Some(1));
    assert!(whole.full_in_s.unwrap().abs_diff(1_000_000 * 300 / whole.bytes) < 1000);
    assert!((12_000..23_000).contains(&bounded.bytes) && bounded.full_in_s.is_none());
}

#[test]
fn an_idle_step_takes_under_two_hundred_bytes_however_many_lanes_there_are() {
    let folder = tempfile::tempdir().unwrap();
    let mut journal = Journal::new(folder.path().into(), Digest::default());
    let entries = Vec::from_iter((1..=1000).map(|it| entry("a", it)));
    journal.lock().unwrap().append(&entries).unwrap();
    assert!(Catalog::read(folder.path()).unwrap().bytes() < 200 * 1000);
}

use std::fs;
use std::ops::Range;
use std::path::Path;

use prost::Message;
use tidewater_connector::api::{Outgoing, StepResult};
use tidewater_protocol::{Digest, Encode, LedgerId};

use super::*;
use crate::sends::{SendQueues, Takes};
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
    let result = StepResult { step, ..StepResult::default() }.encode_to_vec().into();
    Entry { step, digest: digest(step), input, result }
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

/// Writes steps 1 to 11 to one segment, and returns its bytes and where each step ends.
fn one_segment(folder: &Path) -> (Vec<u8>, Vec<usize>) {
    let (mut journal, path) = (journal(folder), catalog::segment_path(folder, 0));
    let ends = Vec::from_iter((1..12).map(|step| {
        append(&mut journal, "a", step..step + 1);
        fs::metadata(&path).unwrap().len() as usize
    }));
    (fs::read(path).unwrap(), ends)
}

fn intact_steps(folder: &Path) -> Vec<u64> {
    let segments = Catalog::read(folder).unwrap().segments;
    let entries = segments.iter().flat_map(|it| it.entries().unwrap());
    entries
        .inspect(|it| assert_eq!(it.digest, entry("a", it.step).digest))
        .map(|it| it.step)
        .collect()
}

#[test]
fn a_damaged_bit_anywhere_costs_at_most_its_own_step_and_shows_as_a_gap() {
    let folder = tempfile::tempdir().unwrap();
    let ((whole, ends), path) =
        (one_segment(folder.path()), catalog::segment_path(folder.path(), 0));
    let head = Catalog::read(folder.path()).unwrap().segments[0].head.to_start().len();
    for at in 0..ends[9] {
        let mut damaged = whole.clone();
        damaged[at] ^= 1 << (at % 8);
        fs::write(&path, damaged).unwrap();
        let lost = (at >= head).then(|| ends.iter().filter(|it| **it <= at).count() as u64 + 1);
        assert!(intact_steps(folder.path()).into_iter().eq((1..12).filter(|it| Some(*it) != lost)));
        let gaps = Scrubber::default().look(folder.path()).unwrap().gaps();
        assert!(gaps.into_iter().eq(lost.map(|it| it..it + 1)), "byte {at}");
    }
}

#[test]
fn the_steps_after_a_zeroed_sector_are_kept_and_the_journal_goes_on_from_the_last() {
    let folder = tempfile::tempdir().unwrap();
    let (mut bytes, ends) = one_segment(folder.path());
    bytes[ends[2] + 9..ends[6] - 9].fill(0);
    fs::write(catalog::segment_path(folder.path(), 0), bytes).unwrap();
    let mut reopened = journal(folder.path());
    assert_eq!(reopened.lock().unwrap().tip().unwrap().step, 11);
    append(&mut reopened, "a", 12..13);
    assert_eq!(intact_steps(folder.path()), [1, 2, 3, 8, 9, 10, 11, 12]);
    let gaps = Scrubber::default().look(folder.path()).unwrap().gaps();
    assert!(gaps.into_iter().eq(std::iter::once(4..8)));
}

#[test]
fn a_frame_in_the_payload_of_a_torn_step_is_no_step() {
    let folder = tempfile::tempdir().unwrap();
    let (bytes, _) = one_segment(folder.path());
    let forged = segment::Encoder::default().frame(&entry("b", 13));
    let torn = [&bytes[..], &[0; 512], &forged, b"the rest of the step"].concat();
    fs::write(catalog::segment_path(folder.path(), 0), torn).unwrap();
    assert_eq!(journal(folder.path()).lock().unwrap().tip().unwrap().step, 11);
}

#[test]
fn no_step_goes_to_a_segment_that_was_deleted_under_its_writer() {
    let folder = tempfile::tempdir().unwrap();
    let mut journal = journal(folder.path());
    let mut writer = journal.lock().unwrap();
    writer.append(&[entry("a", 1)]).unwrap();
    fs::remove_file(catalog::segment_path(folder.path(), 0)).unwrap();
    writer.append(&[entry("a", 2)]).unwrap();
    assert_eq!(intact_steps(folder.path()), [2]);
    assert!(summary(folder.path(), 0, None).gaps.into_iter().eq(std::iter::once(1..2)));
}

#[test]
fn a_journal_that_began_late_has_a_gap_until_the_owner_names_a_backup() {
    let folder = tempfile::tempdir().unwrap();
    let config = Config::new("".into(), LedgerId(0), "".into(), ([0; 4], 0).into());
    let (config, mut late) =
        (Config { journal: Some(folder.path().into()), ..config }, journal(folder.path()));
    append(&mut late, "a", 600..603);
    late.first_open.store(1, std::sync::atomic::Ordering::Relaxed);
    append(&mut late, "a", 603..605);
    for backup in [None, Some(500)] {
        let gaps = inspect_journal(&config, backup).unwrap().1.gaps;
        assert!(gaps.into_iter().eq(std::iter::once(1..600)));
    }
    assert_eq!(inspect_journal(&config, Some(603)).unwrap().1.gaps, []);
}

#[test]
fn a_step_whose_lanes_were_named_by_a_damaged_one_still_allows_its_sends() {
    let folder = tempfile::tempdir().unwrap();
    let send = |id| Outgoing { id, destination: "ledger-5".into(), ..Outgoing::default() };
    let result = StepResult { step: 2, sends: (0..20).map(send).collect(), refusals: Vec::new() };
    let busy = Entry { result: result.encode_to_vec().into(), ..entry("a", 2) };
    journal(folder.path()).lock().unwrap().append(&[entry("a", 1), busy]).unwrap();
    let path = catalog::segment_path(folder.path(), 0);
    let mut bytes = fs::read(&path).unwrap();
    bytes[500] ^= 1;
    fs::write(path, bytes).unwrap();
    let read = Catalog::read(folder.path()).unwrap().segments[0].entries().unwrap().next().unwrap();
    assert_eq!(read.step, 2);
    assert_eq!(SendQueues::default().check(&read.input.takes, &result.sends), Ok(()));
}

#[test]
fn a_replay_leaves_no_lock_file_of_its_own_user() {
    let folder = tempfile::tempdir().unwrap();
    assert!(lock_lease(folder.path()).unwrap().is_none());
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    let _agent = journal(folder.path()).lock_lease().unwrap();
    assert!(matches!(lock_lease(folder.path()), Err(AgentError::JournalInUse(_))));
}

//! Compares the optimised Merkle tree with a slow one that follows RFC 9162 word for word.

use std::ops::Range;

use proptest::prelude::*;
use tidewater_protocol::*;

fn leaves(count: u64) -> Vec<Digest> {
    (0..count).map(|i| leaf_hash(&i.to_be_bytes())).collect()
}

fn split(len: usize) -> usize {
    len.next_power_of_two() / 2
}

fn root(leaves: &[Digest]) -> Digest {
    match leaves {
        [] => Digest::of(&[]),
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(split(leaves.len()));
            Digest::of(&[&[1], &root(left).0[..], &root(right).0].concat())
        }
    }
}

fn head(leaves: &[Digest]) -> TreeHead {
    TreeHead { size: leaves.len() as u64, root: root(leaves) }
}

fn range_proof(leaves: &[Digest], offset: u64, range: &Range<u64>, proof: &mut RangeProof) {
    if offset + leaves.len() as u64 <= range.start {
        proof.left.push(root(leaves));
    } else if offset >= range.end {
        proof.right.push(root(leaves));
    } else if leaves.len() > 1 {
        let (left, right) = leaves.split_at(split(leaves.len()));
        range_proof(left, offset, range, proof);
        range_proof(right, offset + left.len() as u64, range, proof);
    }
}

/// `SUBPROOF` of RFC 9162.
fn consistency(old: usize, leaves: &[Digest], is_old_root: bool) -> Vec<Digest> {
    if old == leaves.len() {
        return if is_old_root { vec![] } else { vec![root(leaves)] };
    }
    let (left, right) = leaves.split_at(split(leaves.len()));
    if old <= left.len() {
        [consistency(old, left, is_old_root), vec![root(right)]].concat()
    } else {
        [consistency(old - left.len(), right, false), vec![root(left)]].concat()
    }
}

/// Checks every kind of proof about `range` under `size`.
fn agree(tree: &MemoryTree, all: &[Digest], range: Range<u64>, size: u64) {
    let (start, end) = (range.start as usize, range.end as usize);
    let leaves = &all[..size as usize];
    let new = head(leaves);
    assert_eq!(tree.head_at(size), Some(new));

    let mut expected = RangeProof::default();
    range_proof(leaves, 0, &range, &mut expected);
    assert_eq!(RangeProof::build(tree, range.clone(), size).as_ref(), Some(&expected));
    assert_eq!(expected.verify(range.clone(), leaves[start..end].iter().copied(), &new), Ok(()));
    assert_eq!(expected.frontier(range.start).unwrap().head(), head(&leaves[..start]));

    let proof = ConsistencyProof::build(tree, range.end, size).unwrap();
    assert_eq!(proof.0, consistency(end, leaves, true));
    assert_eq!(proof.verify(&head(&leaves[..end]), &new), Ok(()));
}

#[test]
fn every_range_of_every_small_tree_agrees_with_the_reference() {
    let all = leaves(34);
    let tree = all.iter().copied().collect();
    for size in 1..=34 {
        for end in 1..=size {
            (0..end).for_each(|start| agree(&tree, &all, start..end, size));
        }
    }
}

#[test]
fn proofs_work_at_the_far_end_of_the_sequence_numbers() {
    let start = u64::MAX - 9;
    let peaks = leaves(start.count_ones().into());
    let mut tree = MemoryTree::resume(Frontier::from_peaks(start, peaks).unwrap());
    let last = leaves(9);
    last.iter().for_each(|leaf| tree.append(*leaf));
    for (sequence, leaf) in (start..u64::MAX).zip(last) {
        let proof = RangeProof::build(&tree, sequence..sequence + 1, u64::MAX).unwrap();
        assert_eq!(proof.verify(sequence..sequence + 1, [leaf], &tree.head()), Ok(()));
        let proof = ConsistencyProof::build(&tree, sequence, u64::MAX).unwrap();
        assert_eq!(proof.verify(&tree.head_at(sequence).unwrap(), &tree.head()), Ok(()));
    }
}

/// Pruned point, start, end, size and total, in ascending order and with a range that has a leaf.
fn positions() -> impl Strategy<Value = [u64; 5]> {
    prop::array::uniform5(0..600u64).prop_map(|mut points| {
        points.sort();
        points[2..].iter_mut().for_each(|point| *point += 1);
        points
    })
}

proptest! {
    #[test]
    fn a_pruned_tree_proves_all_that_remains([pruned, start, end, size, total] in positions()) {
        let all = leaves(total);
        let mut tree: MemoryTree = all[..end as usize].iter().copied().collect();
        tree.prune(pruned / 2);
        tree.prune(pruned);
        all[end as usize..].iter().for_each(|leaf| tree.append(*leaf));
        agree(&tree, &all, start..end, size);
    }

    #[test]
    fn a_tree_resumed_from_a_frontier_proves_all_after_it([from, start, end, size, total] in positions()) {
        let all = leaves(total);
        let (before, after) = all.split_at(from as usize);
        let frontier = before.iter().copied().collect::<MemoryTree>().frontier().to_bytes();
        let mut tree = MemoryTree::resume(Frontier::from_bytes(frontier).unwrap());
        after.iter().for_each(|leaf| tree.append(*leaf));
        agree(&tree, &all, start..end, size);
    }

    #[test]
    fn a_range_proof_fits_no_other_position([_, start, end, size, _] in positions(), other in 0..600u64) {
        let all = leaves(size);
        let tree: MemoryTree = all.iter().copied().collect();
        let proof = RangeProof::build(&tree, start..end, size).unwrap();
        let shown = all[start as usize..end as usize].iter().copied();
        let verdict = proof.verify(other..other + end - start, shown, &tree.head());
        prop_assert_eq!(verdict.is_ok(), other == start);
    }

    #[test]
    fn no_proof_makes_a_rewritten_history_consistent([_, rewritten, old, new, _] in positions()) {
        let mut all = leaves(new);
        let honest: MemoryTree = all.iter().copied().collect();
        all[rewritten as usize] = Digest::default();
        let forged: MemoryTree = all.into_iter().collect();
        for tree in [&honest, &forged] {
            let proof = ConsistencyProof::build(tree, old, new).unwrap();
            prop_assert!(proof.verify(&honest.head_at(old).unwrap(), &forged.head()).is_err());
        }
    }

    #[test]
    fn wild_sizes_are_refused_without_a_panic(a: u64, b: u64, size: u64, hashes in 0..66u64) {
        let head = |size| TreeHead { size, root: Digest::default() };
        let left = leaves(a.count_ones().into());
        let proof = RangeProof { left, right: leaves(hashes) };
        prop_assert!(proof.verify(a..b, leaves(1), &head(size)).is_err());
        prop_assert!(ConsistencyProof(leaves(hashes + 1)).verify(&head(a), &head(b)).is_err());
    }
}

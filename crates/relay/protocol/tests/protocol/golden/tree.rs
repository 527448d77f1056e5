//! `vectors/tree.json`. A lane's leaves, heads and proofs.

use serde_json::json;
use tidewater_protocol::testing::fuzz::{LANE, body};
use tidewater_protocol::*;

use super::pin;

#[test]
fn the_lane_tree_keeps_its_bytes() {
    let message =
        |i| Message { id: MessageId { lane: LANE, sequence: Sequence(i) }, body: body(i) };
    let messages: Vec<_> = (0..13).map(message).collect();
    let tree: MemoryTree = messages.iter().map(Message::leaf_hash).collect();

    let leaf =
        |m: &Message| json!({ "id": m.id, "body": hex::encode(&m.body), "leaf": m.leaf_hash() });
    let range = |(start, end, size)| {
        let RangeProof { left, right } = RangeProof::build(&tree, start..end, size).unwrap();
        json!({ "start": start, "end": end, "size": size, "left": left, "right": right })
    };
    let consistency = |(old, new)| json!({ "old": old, "new": new, "proof": ConsistencyProof::build(&tree, old, new).unwrap().0 });
    let ranges =
        [(0, 1, 1), (0, 13, 13), (0, 1, 13), (12, 13, 13), (5, 6, 13), (3, 9, 13), (4, 8, 11)];
    let growths = [(0, 5), (5, 5), (1, 2), (4, 13), (6, 8), (7, 13), (12, 13)];
    pin(
        "tree.json",
        json!({
            "messages": messages.iter().map(leaf).collect::<Vec<_>>(),
            "heads": (0..=13).map(|size| tree.head_at(size)).collect::<Vec<_>>(),
            "ranges": ranges.map(range),
            "consistency": growths.map(consistency),
        }),
    );
}

;; A netting register. Members declare what they owe the region that runs this contract, and
;; anyone may ask for a region's running total, to settle many obligations with one transfer.
;;
;;   declare   01 | amount (8) | any reference   adds to the total of the caller's own ledger
;;   report    02                                replies with: ledger (2) | count (8) | total (8)
;;
;; Numbers are big-endian. The caller's ledger comes from the certified message and not from the
;; input, so no region can run up another's debt. Any other input traps, as does an overflow.
(module
  (import "tidewater" "input_size" (func $input_size (result i32)))
  (import "tidewater" "input" (func $input (param i32 i32)))
  (import "tidewater" "caller_ledger" (func $caller_ledger (result i32)))
  (import "tidewater" "get" (func $get (param i32 i32 i32 i32) (result i32)))
  (import "tidewater" "set" (func $set (param i32 i32 i32 i32)))
  (import "tidewater" "reply" (func $reply (param i32 i32)))

  ;; 0..2 the ledger, which is the storage key; 2..18 its count and total; 32..41 the input's start
  (memory (export "memory") 1)

  (func (export "handle")
    (i32.store8 (i32.const 0) (i32.shr_u (call $caller_ledger) (i32.const 8)))
    (i32.store8 (i32.const 1) (call $caller_ledger))
    (drop (call $get (i32.const 0) (i32.const 2) (i32.const 2) (i32.const 16)))
    (call $input (i32.const 32) (i32.const 9))

    (if (i32.eq (i32.load8_u (i32.const 32)) (i32.const 1))
      (then (return (call $declare))))
    (if (i32.eq (i32.load8_u (i32.const 32)) (i32.const 2))
      (then (return (call $reply (i32.const 0) (i32.const 18)))))
    unreachable)

  (func $declare
    (if (i32.lt_u (call $input_size) (i32.const 9)) (then unreachable))
    (call $add (i32.const 2) (i64.const 1))
    (call $add (i32.const 10) (call $swap (i64.load (i32.const 33))))
    (call $set (i32.const 0) (i32.const 2) (i32.const 2) (i32.const 16)))

  ;; Adds to the big-endian number at $at.
  (func $add (param $at i32) (param $amount i64) (local $sum i64)
    (local.set $sum (i64.add (call $swap (i64.load (local.get $at))) (local.get $amount)))
    (if (i64.lt_u (local.get $sum) (local.get $amount)) (then unreachable))
    (i64.store (local.get $at) (call $swap (local.get $sum))))

  ;; Reverses the bytes, since WebAssembly's memory is little-endian.
  (func $swap (param $n i64) (result i64)
    (local.set $n (i64.or
      (i64.shl (i64.and (local.get $n) (i64.const 0x00ff00ff00ff00ff)) (i64.const 8))
      (i64.and (i64.shr_u (local.get $n) (i64.const 8)) (i64.const 0x00ff00ff00ff00ff))))
    (local.set $n (i64.or
      (i64.shl (i64.and (local.get $n) (i64.const 0x0000ffff0000ffff)) (i64.const 16))
      (i64.and (i64.shr_u (local.get $n) (i64.const 16)) (i64.const 0x0000ffff0000ffff))))
    (i64.rotl (local.get $n) (i64.const 32))))

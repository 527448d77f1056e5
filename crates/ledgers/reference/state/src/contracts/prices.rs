//! The fuel prices of a contract's operations. They are part of the ledger's rules.
//!
//! Each price is set so that its worst known case takes less than three times as long per unit of
//! fuel as a plain loop. `benches/prices.rs` measures this.

use wasmi::{CustomFuelCosts, OperatorCost};

/// Creating and dropping an instance of the smallest module.
pub(super) const START: u64 = 600;
/// Each import, function, global, export and segment that an instance sets up.
pub(super) const START_ITEM: u64 = 40;
/// Each table element, and each operator of a constant expression.
pub(super) const START_ELEMENT: u64 = 8;
/// Copying, filling or zeroing this many bytes costs one unit.
pub(super) const BYTES_PER_FUEL: u64 = 64;

/// Calling a host function. The prices of `get`, `set` and sending include it.
pub(super) const HOST_CALL: u64 = 24;
/// Each buffer that a host function reads or writes, before its bytes.
pub(super) const BUFFER: u64 = 20;
/// This many bytes of a buffer cost one unit.
pub(super) const BUFFER_BYTES_PER_FUEL: u64 = 8;
/// Looking a key up in storage.
pub(super) const GET: u64 = 100;
/// Writing a key and its value, before their bytes.
pub(super) const SET: u64 = 400;
/// Each byte of a key that is looked up or written, for the comparisons.
pub(super) const KEY_BYTE: u64 = 1;
/// Each byte of a message that a contract sends. The price is far above the time taken, so that a
/// call's fuel bounds the size of its reply.
pub(super) const SENT_BYTE: u64 = crate::budget::REPLY_BYTE_FUEL;
/// The fixed fields of a sent message, and hashing it into its lane.
pub(super) const SEND: u64 = 48 * SENT_BYTE;

/// The fuel for validating, compiling and starting a module, in the worst case for its length.
pub fn deploy_fuel(code_bytes: usize) -> u64 {
    100_000 + 60 * code_bytes as u64
}

/// The prices of instructions. One that is not listed costs one unit, or nothing if it is only
/// structural.
pub(super) fn operators() -> OperatorCost {
    let mut cost = OperatorCost::default();
    macro_rules! price {
        ($($fuel:literal => $($operator:ident)+;)+) => {$($(cost.$operator = $fuel;)+)+};
    }
    price! {
        // A load may miss the processor's caches.
        4 => i32_load i64_load f32_load f64_load i32_load8_s i32_load8_u i32_load16_s i32_load16_u
            i64_load8_s i64_load8_u i64_load16_s i64_load16_u i64_load32_s i64_load32_u;
        2 => i32_store i64_store f32_store f64_store i32_store8 i32_store16 i64_store8 i64_store16
            i64_store32 global_get global_set memory_size table_size ref_func;
        // A branch may be mispredicted, and the block that it enters counts its own fuel.
        3 => if_ br br_if;
        4 => br_table table_get table_set data_drop elem_drop;
        4 => i32_div_s i32_div_u i32_rem_s i32_rem_u i64_div_s i64_div_u i64_rem_s i64_rem_u;
        4 => f32_add f32_sub f32_min f32_max f32_ceil f32_floor f32_trunc f32_nearest
            f64_add f64_sub f64_min f64_max f64_ceil f64_floor f64_trunc f64_nearest;
        // Unary operators can be chained, with no other instruction between them to share the cost.
        4 => i32_eqz i64_eqz i32_wrap_i64 i64_extend_i32_s i64_extend_i32_u
            i32_extend8_s i32_extend16_s i64_extend8_s i64_extend16_s i64_extend32_s;
        2 => f32_neg f32_abs f32_copysign f64_neg f64_abs f64_copysign
            f32_reinterpret_i32 f64_reinterpret_i64 i32_reinterpret_f32 i64_reinterpret_f64;
        2 => i32_clz i32_ctz i32_popcnt i64_clz i64_ctz i64_popcnt;
        4 => i32_trunc_f32_s i32_trunc_f32_u i32_trunc_f64_s i32_trunc_f64_u
            i64_trunc_f32_s i64_trunc_f32_u i64_trunc_f64_s i64_trunc_f64_u
            i32_trunc_sat_f32_s i32_trunc_sat_f32_u i32_trunc_sat_f64_s i32_trunc_sat_f64_u
            i64_trunc_sat_f32_s i64_trunc_sat_f32_u i64_trunc_sat_f64_s i64_trunc_sat_f64_u
            f32_convert_i32_s f32_convert_i32_u f32_convert_i64_s f32_convert_i64_u
            f64_convert_i32_s f64_convert_i32_u f64_convert_i64_s f64_convert_i64_u
            f32_demote_f64 f64_promote_f32;
        // Some processors take over a hundred cycles for a subnormal number.
        24 => f32_mul f32_div f32_sqrt f64_mul f64_div f64_sqrt;
        16 => call return_call;
        20 => call_indirect return_call_indirect;
        20 => memory_grow memory_init memory_copy memory_fill
            table_grow table_init table_copy table_fill;
    }
    cost
}

/// The prices that depend on a length. Compiling is paid for at deployment, not by a call.
pub(super) fn bulk() -> CustomFuelCosts {
    CustomFuelCosts {
        bytes_copied_per_fuel: BYTES_PER_FUEL as u32,
        fuel_per_bytes_translated: 0,
        fuel_per_bytes_validated: 0,
    }
}

//! A step's effects as a `tidewater_private.effect[]`, in PostgreSQL's binary format.
//!
//! The server makes a step on one core, so the connector does whatever of that work it can.

use std::error::Error;
use std::iter::repeat_n;

use bytes::{BufMut, BytesMut};
use tidewater_connector::api::{Effect, EffectKind};
use tokio_postgres::types::{IsNull, Kind, ToSql, Type, to_sql_checked};

use crate::encoding::{Decimals, to_text};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const FIELDS: u32 = 11;
/// About what a row takes besides its reference.
const ROW_BYTES: usize = 192;

/// The effects of `step`, numbered from 0. An amount in an asset without `decimals` is null.
#[derive(Debug)]
pub(crate) struct EffectArray<'a> {
    pub step: i64,
    pub effects: &'a [Effect],
    pub decimals: &'a Decimals,
}

impl ToSql for EffectArray<'_> {
    fn to_sql(&self, array: &Type, out: &mut BytesMut) -> Result<IsNull> {
        let Kind::Array(row) = array.kind() else { return Err("it is no array".into()) };
        out.reserve(self.effects.iter().map(|it| ROW_BYTES + 2 * it.data.len()).sum());
        // One dimension, no nulls, the elements' type, the length and the lower bound.
        for word in [1, 0, row.oid(), self.effects.len().try_into()?, 1] {
            out.put_u32(word);
        }
        for (index, effect) in (0i32..).zip(self.effects) {
            let kind = match effect.kind() {
                EffectKind::Transfer => "transfer",
                EffectKind::Notice => "notice",
                EffectKind::Refund => "refund",
                EffectKind::PayOut => "pay_out",
            };
            let amount = self.decimals.get(&effect.asset).map(|it| Numeric(&effect.amount, *it));
            let asset = Some(&effect.asset).filter(|it| !it.is_empty());
            with_length(out, |out| {
                out.put_u32(FIELDS);
                put_field(out, &Type::INT8, self.step)?;
                put_field(out, &Type::INT4, index)?;
                put_field(out, &Type::TEXT, kind)?;
                put_field(out, &Type::TEXT, &effect.source)?;
                put_field(out, &Type::INT8, i64::try_from(effect.sequence).ok())?;
                put_field(out, &Type::TEXT, to_text(&effect.sender))?;
                put_field(out, &Type::TEXT, to_text(&effect.recipient))?;
                put_field(out, &Type::TEXT, asset)?;
                put_field(out, &Type::NUMERIC, amount)?;
                put_field(out, &Type::TEXT, to_text(&effect.data))?;
                put_field(out, &Type::INT8, None::<i64>)?;
                Ok(IsNull::No)
            })?;
        }
        Ok(IsNull::No)
    }

    fn accepts(array: &Type) -> bool {
        matches!(array.kind(), Kind::Array(row) if row.name() == "effect")
    }

    to_sql_checked!();
}

fn put_field(out: &mut BytesMut, of_type: &Type, value: impl ToSql) -> Result<()> {
    out.put_u32(of_type.oid());
    with_length(out, |out| value.to_sql(of_type, out))
}

/// Writes a value after its length, which is -1 for a null.
fn with_length(
    out: &mut BytesMut,
    write: impl FnOnce(&mut BytesMut) -> Result<IsNull>,
) -> Result<()> {
    out.put_i32(-1);
    let start = out.len();
    if let IsNull::No = write(out)? {
        let length = i32::try_from(out.len() - start)?;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
    Ok(())
}

/// An amount: the decimal digits of its minor units, and its asset's decimal places.
#[derive(Debug)]
struct Numeric<'a>(&'a str, u16);

impl ToSql for Numeric<'_> {
    /// The format has groups of four digits, which are aligned at the decimal point.
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull> {
        let &Self(digits, decimals) = self;
        if digits.is_empty() || !digits.bytes().all(|it| it.is_ascii_digit()) {
            return Err(format!("{digits:?} is not a whole number of minor units").into());
        }
        let zeros = usize::from(decimals.wrapping_neg() % 4);
        let length = digits.len() + zeros;
        let groups = i16::try_from(length.div_ceil(4))?;
        // The number of groups, the first one's power of 10,000, the sign and the scale.
        out.put_i16(groups);
        out.put_i16(groups - 1 - i16::try_from(decimals.div_ceil(4))?);
        out.put_u16(0);
        out.put_u16(decimals);
        let mut group = 0;
        for (digit, left) in digits.bytes().chain(repeat_n(b'0', zeros)).zip((0..length).rev()) {
            group = 10 * group + u16::from(digit - b'0');
            if left % 4 == 0 {
                out.put_u16(std::mem::take(&mut group));
            }
        }
        Ok(IsNull::No)
    }

    fn accepts(of_type: &Type) -> bool {
        *of_type == Type::NUMERIC
    }

    to_sql_checked!();
}

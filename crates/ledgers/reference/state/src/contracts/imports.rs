//! The functions that a contract can import (contracts.md, "Writing one").
//!
//! None of them changes the ledger's state. The writes and the outgoing message are collected, and
//! take effect only if the call succeeds.

use super::engine_failure::InstanceLimits;
use super::prices;
use super::storage::{Draft, MAX_KEY, MAX_VALUE};
use crate::AccountId;
use bytes::Bytes;
use tidewater_host::Outgoing;
use tidewater_protocol::LedgerId;
use wasmi::{Caller, Engine, Error, Linker, Memory, TrapCode};

/// The longest message that a contract may send. Every ledger accepts this length.
const MAX_SENT: usize = 60 << 10;

pub(crate) struct CallContext {
    pub caller: (LedgerId, AccountId),
    pub time_ms: u64,
    pub input: Bytes,
    pub storage: Draft,
    pub outgoing: Option<Outgoing>,
    pub memory: Option<Memory>,
    pub limits: InstanceLimits,
}

impl Default for CallContext {
    fn default() -> Self {
        Self {
            caller: (LedgerId(0), AccountId(0)),
            time_ms: 0,
            input: Bytes::new(),
            storage: Draft::default(),
            outgoing: None,
            memory: None,
            limits: InstanceLimits,
        }
    }
}

type Context<'a> = Caller<'a, CallContext>;

pub(super) fn linker(engine: &Engine) -> Result<Linker<CallContext>, Error> {
    const MODULE: &str = "tidewater";
    let mut linker = Linker::new(engine);
    linker
        .func_wrap(MODULE, "caller_ledger", query(|context| u32::from(context.caller.0.0)))?
        .func_wrap(MODULE, "caller_account", query(|context| context.caller.1.0))?
        .func_wrap(MODULE, "time_ms", query(|context| context.time_ms))?
        .func_wrap(MODULE, "input_size", query(|context| context.input.len() as u32))?
        .func_wrap(MODULE, "input", input)?
        .func_wrap(MODULE, "get", get)?
        .func_wrap(MODULE, "set", set)?
        .func_wrap(MODULE, "reply", reply)?
        .func_wrap(MODULE, "call", call)?;
    Ok(linker)
}

/// An imported function that only returns a number.
fn query<T>(answer: fn(&CallContext) -> T) -> impl Fn(Context) -> Result<T, Error> {
    move |mut context| {
        burn(&mut context, prices::HOST_CALL)?;
        Ok(answer(context.data()))
    }
}

fn input(mut context: Context, at: u32, room: u32) -> Result<(), Error> {
    burn(&mut context, prices::HOST_CALL)?;
    let input = context.data().input.clone();
    write(&mut context, at, room, &input)
}

fn get(mut context: Context, key: u32, key_len: u32, at: u32, room: u32) -> Result<u32, Error> {
    let key = read(&mut context, key, key_len, MAX_KEY)?;
    burn(&mut context, prices::GET + key.len() as u64 * prices::KEY_BYTE)?;
    let value = context.data().storage.get(&key);
    write(&mut context, at, room, &value)?;
    Ok(value.len() as u32)
}

fn set(mut context: Context, key: u32, key_len: u32, value: u32, len: u32) -> Result<(), Error> {
    let key = read(&mut context, key, key_len, MAX_KEY)?;
    let value = read(&mut context, value, len, MAX_VALUE)?;
    burn(&mut context, prices::SET + key.len() as u64 * prices::KEY_BYTE)?;
    let fits = context.data_mut().storage.set(key.into(), value.into());
    if fits { Ok(()) } else { Err(Error::new("the sponsor's quota is used up")) }
}

fn reply(mut context: Context, at: u32, len: u32) -> Result<(), Error> {
    let data = read(&mut context, at, len, MAX_SENT)?;
    send(&mut context, Outgoing::Reply(data))
}

fn call(mut context: Context, ledger: u32, contract: u64, at: u32, len: u32) -> Result<(), Error> {
    let ledger = u16::try_from(ledger).map(LedgerId).map_err(|_| Error::new("no such ledger"))?;
    let input = read(&mut context, at, len, MAX_SENT)?;
    send(&mut context, Outgoing::Call { ledger, contract: AccountId(contract).address(), input })
}

fn send(context: &mut Context, message: Outgoing) -> Result<(), Error> {
    let (Outgoing::Reply(bytes) | Outgoing::Call { input: bytes, .. }) = &message;
    burn(context, prices::SEND + bytes.len() as u64 * prices::SENT_BYTE)?;
    match context.data_mut().outgoing.replace(message) {
        None => Ok(()),
        Some(_) => Err(Error::new("a call may send one message")),
    }
}

fn read(context: &mut Context, at: u32, len: u32, most: usize) -> Result<Vec<u8>, Error> {
    if len as usize > most {
        return Err(Error::new("too long"));
    }
    let memory = pay(context, len as usize)?;
    let mut bytes = vec![0; len as usize];
    memory.read(&*context, at as usize, &mut bytes)?;
    Ok(bytes)
}

/// Writes as much of `bytes` as there is room for.
fn write(context: &mut Context, at: u32, room: u32, bytes: &[u8]) -> Result<(), Error> {
    let bytes = &bytes[..bytes.len().min(room as usize)];
    Ok(pay(context, bytes.len())?.write(context, at as usize, bytes)?)
}

/// Charges for copying `len` bytes, and returns the contract's memory.
fn pay(context: &mut Context, len: usize) -> Result<Memory, Error> {
    burn(context, prices::BUFFER + len as u64 / prices::BUFFER_BYTES_PER_FUEL)?;
    context.data().memory.ok_or_else(|| Error::new("no memory"))
}

fn burn(context: &mut Context, fuel: u64) -> Result<(), Error> {
    let left = context.get_fuel()?.checked_sub(fuel);
    context.set_fuel(left.ok_or(TrapCode::OutOfFuel)?)
}

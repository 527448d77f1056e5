//! All that a contract can see and do. Nothing here touches the books: writes and the outgoing
//! message are collected, and take effect only if the call returns.

use super::host_failure::InstanceLimits;
use super::storage::{Draft, MAX_KEY, MAX_VALUE};
use crate::{AccountId, MAX_DATA};
use bytes::Bytes;
use tidewater_proof::LedgerId;
use wasmi::{Caller, Engine, Error, Linker, Memory, TrapCode};

/// The price of a host function that moves bytes, before a unit for every eight of them.
const CALL_FUEL: u64 = 100;

/// The one message that a call may send.
pub(crate) enum Outgoing {
    Reply(Vec<u8>),
    Call { ledger: LedgerId, contract: AccountId, input: Vec<u8> },
}

pub(crate) struct Host {
    pub caller: (LedgerId, AccountId),
    pub time_ms: u64,
    pub input: Bytes,
    pub storage: Draft,
    pub outgoing: Option<Outgoing>,
    pub memory: Option<Memory>,
    pub limits: InstanceLimits,
}

impl Default for Host {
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

type Context<'a> = Caller<'a, Host>;

pub(super) fn linker(engine: &Engine) -> Result<Linker<Host>, Error> {
    const MODULE: &str = "tidewater";
    let mut linker = Linker::new(engine);
    linker
        .func_wrap(MODULE, "caller_ledger", |context: Context| {
            u32::from(context.data().caller.0.0)
        })?
        .func_wrap(MODULE, "caller_account", |context: Context| context.data().caller.1.0)?
        .func_wrap(MODULE, "time_ms", |context: Context| context.data().time_ms)?
        .func_wrap(MODULE, "input_size", |context: Context| context.data().input.len() as u32)?
        .func_wrap(MODULE, "input", input)?
        .func_wrap(MODULE, "get", get)?
        .func_wrap(MODULE, "set", set)?
        .func_wrap(MODULE, "reply", reply)?
        .func_wrap(MODULE, "call", call)?;
    Ok(linker)
}

fn input(mut context: Context, at: u32, room: u32) -> Result<(), Error> {
    let input = context.data().input.clone();
    write(&mut context, at, room, &input)
}

fn get(mut context: Context, key: u32, key_len: u32, at: u32, room: u32) -> Result<u32, Error> {
    let key = read(&mut context, key, key_len, MAX_KEY)?;
    let value = context.data().storage.get(&key);
    write(&mut context, at, room, &value)?;
    Ok(value.len() as u32)
}

fn set(mut context: Context, key: u32, key_len: u32, value: u32, len: u32) -> Result<(), Error> {
    let key = read(&mut context, key, key_len, MAX_KEY)?;
    let value = read(&mut context, value, len, MAX_VALUE)?;
    let fits = context.data_mut().storage.set(key.into(), value.into());
    if fits { Ok(()) } else { Err(Error::new("the storage is full")) }
}

fn reply(mut context: Context, at: u32, len: u32) -> Result<(), Error> {
    let data = read(&mut context, at, len, MAX_DATA)?;
    send(&mut context, Outgoing::Reply(data))
}

fn call(mut context: Context, ledger: u32, contract: u64, at: u32, len: u32) -> Result<(), Error> {
    let ledger = u16::try_from(ledger).map(LedgerId).map_err(|_| Error::new("no such ledger"))?;
    let input = read(&mut context, at, len, MAX_DATA)?;
    send(&mut context, Outgoing::Call { ledger, contract: AccountId(contract), input })
}

fn send(context: &mut Context, message: Outgoing) -> Result<(), Error> {
    match context.data_mut().outgoing.replace(message) {
        None => Ok(()),
        Some(_) => Err(Error::new("a call may send one message")),
    }
}

fn read(context: &mut Context, at: u32, len: u32, most: usize) -> Result<Vec<u8>, Error> {
    if len as usize > most {
        return Err(Error::new("too long"));
    }
    let mut bytes = vec![0; len as usize];
    pay(context, bytes.len())?.read(&*context, at as usize, &mut bytes)?;
    Ok(bytes)
}

/// Writes as much of `bytes` as there is room for.
fn write(context: &mut Context, at: u32, room: u32, bytes: &[u8]) -> Result<(), Error> {
    let bytes = &bytes[..bytes.len().min(room as usize)];
    Ok(pay(context, bytes.len())?.write(context, at as usize, bytes)?)
}

/// Charges for moving `len` bytes, and gives access to the memory in return.
fn pay(context: &mut Context, len: usize) -> Result<Memory, Error> {
    let left = context.get_fuel()?.checked_sub(CALL_FUEL + len as u64 / 8);
    context.set_fuel(left.ok_or(TrapCode::OutOfFuel)?)?;
    context.data().memory.ok_or_else(|| Error::new("no memory"))
}

//! A compiled contract. Every call gets an instance in its initial state, so only the contract's storage
//! outlives a call. A call's cost and result depend only on the code, the storage and the call.

use super::engine_failure::deterministic;
use super::imports::{self, CallContext};
use super::instance::{InitialMemory, Instance};
use super::prices;
use super::validation::{self, InvalidContract, invalid};
use crate::MessageError;
use bytes::Bytes;
use wasmi::{CompilationMode, Config, Engine, Linker, Module, TrapCode};

/// The size of the largest module.
pub const MAX_CODE: usize = 256 << 10;

/// Converts WebAssembly text or binary into a module, and checks that a ledger would deploy it.
pub fn assemble(source: &[u8]) -> Result<Bytes, InvalidContract> {
    let code = Bytes::from(wat::parse_bytes(source).map_err(invalid)?.into_owned());
    Ok(Program::compile(&code)?.code)
}

pub(crate) struct Program {
    pub code: Bytes,
    module: Module,
    linker: Linker<CallContext>,
    start_fuel: u64,
    /// What restores a used instance, if the module's instances can be reused.
    initial_memory: Option<InitialMemory>,
    /// An upper bound on the memory that the compiled contract uses.
    pub memory_bytes: u64,
}

impl Program {
    pub fn compile(code: &[u8]) -> Result<Self, InvalidContract> {
        if code.len() > MAX_CODE {
            return Err(invalid(format!("{} bytes, and at most {MAX_CODE} fit", code.len())));
        }
        // The whole module is validated first. Otherwise wasmi's translator sees an operator before
        // its validator does.
        let measures = validation::validate(code)?;
        // An engine never frees code, so each program has its own, and a rejected one leaks
        // nothing.
        let engine = Engine::new(&rules());
        let module = Module::new(&engine, code).map_err(deterministic).map_err(invalid)?;
        let memory = module.get_export("memory").and_then(|export| export.memory().copied());
        memory.ok_or_else(|| invalid("it exports no `memory`"))?;
        let program = Self {
            code: Bytes::copy_from_slice(code),
            module,
            linker: imports::linker(&engine).map_err(invalid)?,
            start_fuel: measures.start_fuel(),
            memory_bytes: measures.memory_bytes(),
            initial_memory: measures.restorable_memory(),
        };
        Instance::new(&program.linker, &program.module).map_err(deterministic).map_err(invalid)?;
        Ok(program)
    }

    /// Runs one call. Returns the fuel burned and, on success, the context with the call's writes
    /// and message.
    pub fn run(&self, context: CallContext, fuel: u64) -> (u64, Result<CallContext, MessageError>) {
        let Some(left) = fuel.checked_sub(self.start_fuel) else {
            return (0, Err(MessageError::OutOfFuel));
        };
        let initial = self.initial_memory.as_ref();
        let cached = initial.and_then(|it| Instance::reuse(self.linker.engine(), &self.code, it));
        let (left, ended) =
            match cached.map_or_else(|| Instance::new(&self.linker, &self.module), Ok) {
                Ok(mut instance) => {
                    let result = instance.call(context, left);
                    if let Some(initial) = initial {
                        instance.keep(initial);
                    }
                    result
                }
                Err(error) => (0, Err(error)),
            };
        let outcome = match ended.map_err(deterministic) {
            Ok(context) => Ok(context),
            Err(error) if error.as_trap_code() == Some(TrapCode::OutOfFuel) => {
                Err(MessageError::OutOfFuel)
            }
            Err(_) => Err(MessageError::Trapped),
        };
        (fuel - left, outcome)
    }
}

fn rules() -> Config {
    let mut config = Config::default();
    config
        .consume_fuel(true)
        .operator_cost(prices::operators())
        .fuel_cost(prices::bulk())
        // Lazy compilation charges the first caller, which would differ on a restarted replica.
        .compilation_mode(CompilationMode::Eager)
        .allow_start_fn(false)
        .ignore_custom_sections(true)
        .set_max_recursion_depth(256)
        .set_max_stack_height(64 << 10);
    config
}

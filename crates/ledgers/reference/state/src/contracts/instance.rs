//! Instances of contracts, and a small cache of them, since creating one takes longer than most calls.
//!
//! A call must not be able to tell a reused instance from a new one. So an instance is reused only if
//! its memory is all that a call can change, and that memory is first restored.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;

use wasmi::{Engine, Linker, Memory, Module, Store, TypedFunc};

use super::imports::CallContext;

/// How many instances a thread keeps.
const CACHED: usize = 8;
/// The largest memory that is worth keeping. Clearing a larger one costs far more than an instance.
const MAX_CACHED_MEMORY: usize = 256 << 10;

thread_local! {
    /// The idle instances, most recently used first.
    static CACHE: RefCell<VecDeque<Instance>> = RefCell::default();
}

/// The memory of a module's new instance.
#[derive(Default)]
pub(super) struct InitialMemory {
    pub size: usize,
    /// The address of each active data segment, and its place in the module's code.
    pub segments: Vec<(usize, Range<usize>)>,
}

pub(super) struct Instance {
    store: Box<Store<CallContext>>,
    memory: Memory,
    handle: TypedFunc<(), ()>,
}

impl Instance {
    pub fn new(linker: &Linker<CallContext>, module: &Module) -> Result<Self, wasmi::Error> {
        let mut store = Box::new(Store::new(linker.engine(), CallContext::default()));
        store.limiter(|context| &mut context.limits);
        let instance = linker.instantiate_and_start(&mut *store, module)?;
        let memory = instance.get_memory(&*store, "memory").expect("compiling checked the export");
        Ok(Self { handle: instance.get_typed_func(&*store, "handle")?, memory, store })
    }

    /// Takes the cached instance of the module `code`, which alone uses `engine`, and makes it as new.
    pub fn reuse(engine: &Engine, code: &[u8], initial: &InitialMemory) -> Option<Self> {
        let mut instance = CACHE.with_borrow_mut(|cache| {
            cache.remove(cache.iter().position(|it| Engine::same(it.store.engine(), engine))?)
        })?;
        let memory = instance.memory.data_mut(&mut *instance.store);
        memory.fill(0);
        for (address, data) in &initial.segments {
            memory[*address..][..data.len()].copy_from_slice(&code[data.clone()]);
        }
        Some(instance)
    }

    /// Caches the instance, unless its memory is large or has grown.
    pub fn keep(self, initial: &InitialMemory) {
        if initial.size <= MAX_CACHED_MEMORY && self.memory.data_size(&*self.store) == initial.size
        {
            CACHE.with_borrow_mut(|cache| {
                cache.truncate(CACHED - 1);
                cache.push_front(self);
            });
        }
    }

    /// Runs one call. Returns the fuel that is left, and the call's context if it returned.
    pub fn call(
        &mut self,
        context: CallContext,
        fuel: u64,
    ) -> (u64, Result<CallContext, wasmi::Error>) {
        let (store, memory) = (&mut *self.store, Some(self.memory));
        let idle = std::mem::replace(store.data_mut(), CallContext { memory, ..context });
        let ended = store.set_fuel(fuel).and_then(|()| self.handle.call(&mut *store, ()));
        let context = std::mem::replace(store.data_mut(), idle);
        (store.get_fuel().unwrap_or(0), ended.map(|()| context))
    }
}

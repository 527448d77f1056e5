//! Validates a module, and measures its start-up fuel and its memory.
//!
//! The bounds here make the time and memory of compiling linear in the code's length. They are
//! checked operator by operator, before the compiler runs.

use wasmparser::{
    ConstExpr, DataKind, ElementItems, ElementKind, FuncValidator, FunctionBody, Operator, Parser,
    Payload, ValidPayload, Validator, ValidatorResources, WasmFeatures,
};

use super::instance::InitialMemory;
use super::prices;

/// Why a module is not a valid contract.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a valid contract: {0}")]
pub struct InvalidContract(String);

pub(super) fn invalid(why: impl ToString) -> InvalidContract {
    InvalidContract(why.to_string())
}

/// The allowed features. Without multi-value, no branch, call or block yields more than one value.
const FEATURES: WasmFeatures = WasmFeatures::WASM2
    .union(WasmFeatures::TAIL_CALL)
    .difference(WasmFeatures::MULTI_VALUE)
    .difference(WasmFeatures::SIMD);

const MAX_TYPES: u32 = 256;
const MAX_IMPORTS: u32 = 32;
const MAX_EXPORTS: u32 = 32;
const MAX_FUNCTIONS: u32 = 10_000;
/// A deployment is priced by its length, and even an empty function takes time to compile. So a module may
/// have this many functions, and one more for each [`BYTES_PER_FUNCTION`] of its length.
const FREE_FUNCTIONS: u32 = 256;
const BYTES_PER_FUNCTION: u32 = 8;
const MAX_GLOBALS: u32 = 1000;
const MAX_TABLES: u32 = 100;
/// The most segments of each kind: of elements, and of data.
const MAX_SEGMENTS: u32 = 1000;
const MAX_PARAMETERS: usize = 16;
const MAX_LOCALS: u32 = 256;
const MAX_OPERANDS: u32 = 64;
const MAX_NESTING: u32 = 1024;

/// The memory of an engine, a linker and their cached stacks, whatever the module.
const BASE_BYTES: u64 = 256 << 10;
/// The most memory that an operator, a branch target or a table element takes once compiled.
const OPERATOR_BYTES: u64 = 32;
/// The memory that the compiler's buffers retain, for each operator of the longest function.
const BUFFER_BYTES: u64 = 96;
/// The memory of a function, a global or a segment.
const ITEM_BYTES: u64 = 256;

/// The parts of a module that its costs depend on.
#[derive(Default)]
pub(super) struct Measures {
    code_bytes: u64,
    items: u64,
    elements: u64,
    operators: u64,
    longest_function: u64,
    /// The bytes of memory that an instance zeroes or copies.
    initialized_bytes: u64,
    memory: InitialMemory,
    /// Whether restoring `memory` may leave a used instance different from a new one.
    has_other_state: bool,
}

impl Measures {
    /// The fuel that every call pays before its first instruction.
    pub fn start_fuel(&self) -> u64 {
        prices::START
            + self.items * prices::START_ITEM
            + self.elements * prices::START_ELEMENT
            + self.initialized_bytes / prices::BYTES_PER_FUEL
    }

    /// An upper bound on the memory that the compiled module keeps.
    pub fn memory_bytes(&self) -> u64 {
        BASE_BYTES
            + 2 * self.code_bytes
            + self.items * ITEM_BYTES
            + (self.operators + self.elements) * OPERATOR_BYTES
            + self.longest_function * BUFFER_BYTES
    }

    /// The initial memory, if restoring it makes a used instance as new.
    pub fn restorable_memory(self) -> Option<InitialMemory> {
        (!self.has_other_state).then_some(self.memory)
    }

    fn add_section(&mut self, section: Payload) -> Result<(), InvalidContract> {
        match section {
            Payload::TypeSection(types) => {
                for function in types.into_iter_err_on_gc_types() {
                    at_most(function?.params().len(), MAX_PARAMETERS, "parameters")?;
                }
            }
            Payload::ImportSection(it) => self.items += 2 * u64::from(it.count()),
            Payload::ExportSection(it) => {
                self.items += u64::from(it.count());
                // Each instance copies and compares the names.
                self.initialized_bytes += 2 * it.range().len() as u64;
            }
            Payload::FunctionSection(it) => self.items += u64::from(it.count()),
            Payload::GlobalSection(globals) => {
                for global in globals {
                    self.add_item(Some(global?.init_expr));
                }
            }
            Payload::MemorySection(memories) => {
                for memory in memories {
                    let size = memory?.initial << 16;
                    self.initialized_bytes += size;
                    self.memory.size = size as usize;
                }
            }
            Payload::TableSection(tables) => {
                for table in tables {
                    self.items += 1;
                    self.elements += table?.ty.initial;
                }
            }
            Payload::ElementSection(segments) => {
                for segment in segments {
                    let segment = segment?;
                    self.add_item(match segment.kind {
                        ElementKind::Active { offset_expr, .. } => Some(offset_expr),
                        ElementKind::Passive | ElementKind::Declared => None,
                    });
                    self.elements += u64::from(match segment.items {
                        ElementItems::Functions(items) => items.count(),
                        ElementItems::Expressions(_, items) => items.count(),
                    });
                }
            }
            Payload::DataSection(segments) => {
                for segment in segments {
                    self.add_item(None);
                    let segment = segment?;
                    self.initialized_bytes += segment.data.len() as u64;
                    let DataKind::Active { offset_expr, .. } = segment.kind else { continue };
                    let data = segment.range.end - segment.data.len()..segment.range.end;
                    match offset_expr.get_operators_reader().read()? {
                        Operator::I32Const { value } => {
                            self.memory.segments.push((value as u32 as usize, data))
                        }
                        _ => self.has_other_state = true,
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn add_item(&mut self, initializer: Option<ConstExpr>) {
        self.items += 1;
        self.elements += u64::from(initializer.is_some());
    }

    fn add_function(
        &mut self,
        mut validator: FuncValidator<ValidatorResources>,
        body: &FunctionBody,
    ) -> Result<FuncValidator<ValidatorResources>, InvalidContract> {
        let mut locals = validator.len_locals();
        for declared in body.get_locals_reader()? {
            let (count, kind) = declared?;
            locals = locals.saturating_add(count);
            at_most(locals, MAX_LOCALS, "locals in a function")?;
            validator.define_locals(body.range().start, count, kind)?;
        }
        let (mut operators, before) = (body.get_operators_reader()?, self.operators);
        while !operators.eof() {
            let (operator, offset) = operators.read_with_offset()?;
            validator.op(offset, &operator)?;
            at_most(validator.operand_stack_height(), MAX_OPERANDS, "operands on the stack")?;
            at_most(validator.control_stack_height(), MAX_NESTING, "nested blocks")?;
            // With `FEATURES`, no other operator changes a global, a table or a segment.
            self.has_other_state |= matches!(
                operator,
                Operator::GlobalSet { .. }
                    | Operator::TableSet { .. }
                    | Operator::TableGrow { .. }
                    | Operator::TableFill { .. }
                    | Operator::TableCopy { .. }
                    | Operator::TableInit { .. }
                    | Operator::ElemDrop { .. }
                    | Operator::DataDrop { .. }
            );
            self.operators += match operator {
                Operator::BrTable { targets } => 1 + u64::from(targets.len()),
                _ => 1,
            };
        }
        self.longest_function = self.longest_function.max(self.operators - before);
        validator.finish(operators.original_position())?;
        Ok(validator)
    }
}

/// Checks `code` against WebAssembly's rules and the ledger's bounds.
pub(super) fn validate(code: &[u8]) -> Result<Measures, InvalidContract> {
    let mut measures = Measures { code_bytes: code.len() as u64, ..Measures::default() };
    let (mut module, mut buffers) = (Validator::new_with_features(FEATURES), Default::default());
    let mut parser = Parser::new(0);
    parser.set_features(FEATURES);
    for payload in parser.parse_all(code) {
        let payload = payload?;
        // These bounds are checked before validation, which is slow for large sections.
        match &payload {
            Payload::TypeSection(it) => at_most(it.count(), MAX_TYPES, "types")?,
            Payload::ImportSection(it) => at_most(it.count(), MAX_IMPORTS, "imports")?,
            Payload::ExportSection(it) => at_most(it.count(), MAX_EXPORTS, "exports")?,
            Payload::FunctionSection(it) => {
                let paid_for = FREE_FUNCTIONS + code.len() as u32 / BYTES_PER_FUNCTION;
                at_most(it.count(), paid_for.min(MAX_FUNCTIONS), "functions")?
            }
            Payload::GlobalSection(it) => at_most(it.count(), MAX_GLOBALS, "globals")?,
            Payload::TableSection(it) => at_most(it.count(), MAX_TABLES, "tables")?,
            Payload::ElementSection(it) => at_most(it.count(), MAX_SEGMENTS, "element segments")?,
            Payload::DataSection(it) => at_most(it.count(), MAX_SEGMENTS, "data segments")?,
            _ => {}
        }
        if let ValidPayload::Func(function, body) = module.payload(&payload)? {
            let validator = function.into_validator(buffers);
            buffers = measures.add_function(validator, &body)?.into_allocations();
        }
        measures.add_section(payload)?;
    }
    Ok(measures)
}

fn at_most<N>(found: N, limit: N, what: &str) -> Result<(), InvalidContract>
where
    N: PartialOrd + std::fmt::Display,
{
    if found > limit {
        return Err(invalid(format!("it has {found} {what}, and the limit is {limit}")));
    }
    Ok(())
}

impl From<wasmparser::BinaryReaderError> for InvalidContract {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        invalid(error)
    }
}

# test: a_contract_of_many_short_functions_is_deployed
#   bug: lead-15
"""A contract within every limit of contracts.md is deployed even if its functions are short.

--control: the same 100 functions are padded with `nop`, so the module is larger."""

from common import CONTROL, main


def play(net):
    net.start()
    body = (
        "local.get 0 i32.const 7 i32.add i32.const 3 i32.mul i32.const 1 i32.xor"
        + " nop" * 40 * CONTROL
    )
    functions = f"(func (param i32) (result i32) {body})\n" * 100
    (net.root / "short.wat").write_text(
        f'(module (memory (export "memory") 1) (func (export "handle"))\n{functions})'
    )
    done = net.show("deploy", "short.wat", "--from", "london/1")
    return ["a valid contract of 100 short functions is refused"] * (done.returncode != 0)


main(play)

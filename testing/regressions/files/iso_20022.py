# test: a_pain_001_is_paid_once_and_answered_with_a_pain_002
"""A pain.001 is paid from a database, and then again."""

import shutil
from decimal import Decimal
from pathlib import Path
from xml.etree import ElementTree

from fixture import Network, expect, main, within

SAMPLE = Path(__file__).parents[3] / "crates/apps/payment-file/tests/payment_files/payroll.xml"


def check() -> None:
    net = Network.local("postgres,reference", replicas=1)
    shutil.copy(SAMPLE, net.root)
    before = net.balance("frankfurt/2")
    command = "send", "file", "payroll.xml", "--from", "london/1", "--timeout", 150
    said = net.run(*command, "--bank", "DEUTDEFF=frankfurt", check=False)
    expect(said.code == 1 and "line 18" in said.text and "COBADEFFXXX" in said.text, said.text)

    for repeats, route in (0, "--bank=COBADEFFXXX=frankfurt"), (2, "--to=frankfurt"):
        said = net.run(*command, route, check=False)
        report = ElementTree.parse(net.root / "payroll.xml.report.xml")
        statuses = [it.text for it in report.findall(".//{*}TxSts")]
        notes = [it.text for it in report.findall(".//{*}AddtlInf")]
        expect(said.code == 1 and statuses == ["ACCC", "RJCT"], f"{said.text} {statuses}")
        expect(notes.count("repeat: yes") == repeats, f"the notes are {notes}")
    sends = net.database(0).sql("select key, reference from tidewater.sends order by id")
    expected = [
        "MAY-<1>|tw:e2e=MAY-<1>&debtor=Smith %26 Co&creditor=Müller&text=Salary for May",
        "MAY-2|tw:e2e=MAY-2&debtor=Smith %26 Co&text=RF18",
    ]
    expect(sends.splitlines() == expected, f"the sends are {sends}")
    is_paid = within(60, lambda: net.balance("frankfurt/2") == before + Decimal("12.50"))
    expect(is_paid, "the creditor has not been paid once")


main(check)

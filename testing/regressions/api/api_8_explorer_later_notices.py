"""The explorer's link "Later notices" leads to "Nothing found", so only an account's 20 oldest
notices can be seen.

It needs `chromium`. `--control` follows the same link without the era that every cursor now begins
with.
"""

from common import CONTROL, Net, re, subprocess, verdict

with Net() as net:
    net.open(2)
    for number in range(21):
        net.run(
            "send",
            "notice",
            "--from",
            "london/1",
            "--to",
            "frankfurt/7",
            "--text",
            f"margin call {number}",
            "--wait",
        )

    def page(route):
        flags = [
            "--headless",
            "--no-sandbox",
            "--disable-gpu",
            "--disable-background-networking",
            "--no-proxy-server",
            "--virtual-time-budget=900",
        ]
        command = [
            "chromium",
            *flags,
            f"--user-data-dir={net.root}/browser",
            "--dump-dom",
            f"{net.url}/{route}",
        ]
        return subprocess.run(command, capture_output=True, text=True, timeout=90).stdout

    link = re.search(r'href="([^"]*)">Later notices', page("#/account/frankfurt/7"))[1]
    later = page(link.replace("/0.", "/") if CONTROL else link)
    assert "margin call 20" in later or "Nothing found" in later, later
    verdict("margin call 20" in later, f'the explorer\'s own link {link} shows "Nothing found"')

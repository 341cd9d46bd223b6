"""Links in the source tree's Markdown files and in the installed manual."""

import re
import subprocess

from harness.processes import PROJECT_ROOT


def read_without_code_blocks(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.M | re.S)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_without_code_blocks(page), flags=re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_dead_links(pages):
    dead_links = []
    for page in pages:
        for link in re.findall(r"\]\(([^):\s]+)\)", read_without_code_blocks(page)):
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                dead_links.append(f"{page}: {link}")
    return dead_links


def test_source_tree_has_no_dead_links():
    patterns = ["*.md", "docs/*.md", "journal/**/*.md", "bench/*.md", "tests/*.md"]
    pages = [page for pattern in patterns for page in PROJECT_ROOT.glob(pattern)]
    assert find_dead_links(pages) == []


def test_installed_manual_has_no_dead_links(tmp_path):
    script = PROJECT_ROOT / "cmake/install_manual.cmake"
    subprocess.check_call(["cmake", f"-DCMAKE_INSTALL_PREFIX={tmp_path}", "-P", script])
    manual_directory = tmp_path / "share/doc/zenith"
    (manual_directory / "copyright").touch()  # packaging.cmake installs it.
    assert (manual_directory / "docs/installation.md").is_file()
    assert find_dead_links(manual_directory.rglob("*.md")) == []


def test_readme_lists_every_script_of_an_open_bug():
    readme = (PROJECT_ROOT / "README.md").read_text()
    scripts = PROJECT_ROOT.glob("tests/known_bugs/scripts/*/[!_]*.py")
    assert [script.stem for script in scripts if f"`{script.stem}`" not in readme] == []

"""Checks the relative links of the Markdown files, and the paths of documents in other files."""

import re

from harness.programs import PROJECT_DIRECTORY

SOURCE_DIRECTORIES = ("benchmarks", "cmake", "docs", "examples", "harness", "include", "models",
                      "packaging", "scripts", "src", "tests")
CODE_BLOCK_PATTERN = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)


def read_prose(path):
    return CODE_BLOCK_PATTERN.sub("", path.read_text())


def read_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def read_links(path):
    """Returns the target file and the anchor, which may be empty, of each relative link."""
    text = re.sub(r"`[^`\n]*`", "", read_prose(path))
    return [((path.parent / target).resolve() if target else path, anchor)
            for target, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", text)]


def list_markdown_files():
    return [*PROJECT_DIRECTORY.glob("*.md"), *PROJECT_DIRECTORY.glob("docs/**/*.md"),
            *PROJECT_DIRECTORY.glob("journal/**/*.md")]


def test_relative_links_and_anchors_exist():
    broken_links = [f"{path}: {target}#{anchor}"
                    for path in list_markdown_files() for target, anchor in read_links(path)
                    if not target.exists() or (anchor and anchor not in read_anchors(target))]
    assert broken_links == []


def test_documents_that_other_files_name_exist():
    paths = [path for directory in SOURCE_DIRECTORIES
             for path in (PROJECT_DIRECTORY / directory).rglob("*")
             if path.is_file() and not {"fixtures", "__pycache__"} & set(path.parts)]
    missing_documents = [
        f"{path}: {name}" for path in paths
        for name in re.findall(r"\bdocs/[\w/]+\.md", path.read_text(errors="replace"))
        if not (PROJECT_DIRECTORY / name).is_file()]
    assert missing_documents == []

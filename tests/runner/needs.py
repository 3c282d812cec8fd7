"""Works out from the sources what `scripts/test --only` must build, in the words of scripts/build."""

import ast
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cache
from pathlib import Path

from harness import RELEASES, ROOT, TESTS

IMPORT_FOLDERS = (TESTS, TESTS / "bugs" / "labs")
NAME_EVERYTHING = (TESTS / "harness.py", Path(__file__).resolve())
Statements = dict[str, set[str]]  # Those at the top of a file, by the names that they define.


def cpp_modules() -> list[str]:
    return sorted({file.relative_to(ROOT).parts[1] for file in ROOT.glob("src/**/*.test.cc")})


def cases_in_source(module: str, parameters: list[str]) -> Iterator[str]:
    """The names that its test program would list, if each test with a parameter had these."""
    text = "".join(file.read_text() for file in ROOT.glob(f"src/{module}/**/*.test.cc"))
    instances = re.findall(r"^INSTANTIATE_TEST_SUITE_P\(\s*(\w*),\s*(\w+)", text, re.M)
    for kind, group, test in re.findall(r"^TEST(_F|_P)?\(\s*(\w+),\s*(\w+)", text, re.M):
        if kind != "_P":
            yield f"{group}.{test}"
            continue
        for prefix in (prefix for prefix, of in instances if of == group):
            yield from (f"{prefix}/{group}.{test}/{each}".lstrip("/") for each in parameters)


def modules_matching(suite: str, only: str) -> list[str]:
    # Only the built program knows the parameters, so any word after a slash may be one.
    parameters = ["0", *re.findall(r"/\W*(\w+)", only)]
    return [
        module
        for module in cpp_modules()
        if any(re.search(only, f"{suite}/{module}/{case}") for case in cases_in_source(module, parameters))
    ]


@cache
def parse(file: Path) -> tuple[Statements, list[Path]]:
    """Its top-level statements, and the files of the tests that it imports."""
    tree = ast.parse(file.read_text())
    statements: Statements = defaultdict(set)
    for statement in tree.body:
        if isinstance(statement, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
            names = [statement.name]
        else:
            nodes = [node for node in ast.walk(statement) if isinstance(node, ast.Name)]
            names = [node.id for node in nodes if isinstance(node.ctx, ast.Store)]
        for name in names:
            statements[name].add(ast.unparse(statement))
    modules = []
    for node in ast.walk(tree):
        if isinstance(node, ast.Import | ast.ImportFrom):
            package = getattr(node, "module", None) or ""
            modules += [package, *(f"{package}.{alias.name}" for alias in node.names)]
            for alias in node.names:
                statements[alias.asname or alias.name].add(alias.name)
    paths = (f"{module.strip('.').replace('.', '/')}.py" for module in modules)
    files = (folder / path for path in paths for folder in (file.parent, *IMPORT_FOLDERS))
    return dict(statements), [file for file in files if file.exists() and file not in NAME_EVERYTHING]


def code_reached(file: Path, start: str) -> str:
    """`start`, the statements of `file` and its imports that it names, those that they name, and so on."""
    files = [file]
    for each in files:
        files += {*parse(each)[1]} - {*files}
    code, seen = [start], set[str]()
    for text in code:
        words = {*re.findall(r"\w+", text)} - seen
        seen |= words
        code += [found for each in files for word in words for found in parse(each)[0].get(word, ())]
    return "\n".join(code)


def python_needs(file: Path, names: Iterable[str] | None = None) -> set[str]:
    """What the functions with these names need, or else the whole file."""
    code = code_reached(file, file.read_text() if names is None else " ".join(names))
    words = {*re.findall(r"\w+", code)}
    needs = {commit for commit, variable in RELEASES.items() if {variable, "RELEASES"} & words}
    if "release(" in code:
        needs |= words & RELEASES.keys()
    if "build/src/python/wheel" in code:
        needs.add("wheel")
    if "build/src" in code:
        needs |= {f"cpp/{module}" for module in cpp_modules() if f"{module}_test" in words}
    if "run_disabled" in words:
        needs |= {f"cpp/{module}" for module in cpp_modules() if re.search(f"['\"]{module}['\"]", code)}
    if "log_holdings" in words:
        needs.add("holdings")
    if "chromium" in words:
        needs.add("browser")
    return needs

"""Rewrite docs/images/coordinator-page.png from a running coordinator's page.

cellmesh up --data-directory DIR &
cellmesh gateway web --data-directory DIR --node coordinator &
python -m benchmarks.page_screenshot http://127.0.0.1:8640/
"""

from pathlib import Path

import click

from tests.support.browser import launch_browser, open_page

IMAGE_PATH = Path(__file__).parents[1] / "docs" / "images" / "coordinator-page.png"


@click.command()
@click.argument("url")
def main(url: str) -> None:
    viewport = {"width": 1600, "height": 800}
    with launch_browser() as browser, open_page(browser, url, viewport=viewport) as page:
        page.locator("#summary li").first.wait_for()
        page.locator("#message-list li").first.wait_for()
        page.screenshot(path=IMAGE_PATH)


if __name__ == "__main__":
    main()

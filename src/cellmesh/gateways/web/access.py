"""Decides which HTTP requests are answered."""

import hashlib
import hmac
import ipaddress
from dataclasses import dataclass
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from cellmesh.errors import InputError
from cellmesh.gateways.local_users import is_trusted_peer

MIN_TOKEN_LENGTH = 16
LOOPBACK_HOST_NAMES = frozenset({"localhost", "127.0.0.1", "::1"})

SECURITY_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; "
        "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'"
    ),
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


@dataclass(frozen=True, slots=True)
class AccessPolicy:
    host: str  # The address or name to listen on.
    token: str | None

    def __post_init__(self) -> None:
        if self.token is None and not is_loopback(self.host):
            raise InputError(
                f"host={self.host!r} is not a loopback address, so it needs a token; "
                "set CELLMESH_PAGE_TOKEN or pass --token"
            )
        if self.token is not None and len(self.token) < MIN_TOKEN_LENGTH:
            raise InputError(
                f"the token has {len(self.token)} characters; the minimum is {MIN_TOKEN_LENGTH}"
            )


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def create_access_middleware(policy: AccessPolicy, data_directory: Path) -> Middleware:
    @web.middleware
    async def check_access(request: web.Request, handler: Handler) -> web.StreamResponse:
        _check_host(request, policy)
        _check_origin(request)
        if policy.token is None:
            _check_user(request, data_directory)
        else:
            _check_token(request, policy.token)
        return await handler(request)

    return check_access


async def add_security_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(SECURITY_HEADERS)


def _check_host(request: web.Request, policy: AccessPolicy) -> None:
    """Refuse a foreign name that resolves to this machine (DNS rebinding)."""
    local_address = request.get_extra_info("sockname", ("",))[0]
    try:
        is_allowed = request.url.host in {*LOOPBACK_HOST_NAMES, policy.host.lower(), local_address}
    except ValueError:
        is_allowed = False
    if not is_allowed:
        raise web.HTTPForbidden(text="The Host header does not name this server.")


def _check_origin(request: web.Request) -> None:
    # A user who types the address or opens a bookmark causes `Sec-Fetch-Site: none`.
    own_origin = f"http://{request.host}"
    fetch_site = request.headers.get("Sec-Fetch-Site", "none")
    origin = request.headers.get("Origin", own_origin)
    if origin != own_origin or fetch_site not in ("same-origin", "none"):
        raise web.HTTPForbidden(
            text="Requests from other origins are refused. Type the address into the browser."
        )


def _check_user(request: web.Request, data_directory: Path) -> None:
    addresses = [request.get_extra_info(name) for name in ("sockname", "peername")]
    try:
        if all(addresses) and is_trusted_peer(data_directory, *addresses):
            return
        reason = "Only the data directory's owner is served without a token"
    except OSError as error:
        reason = f"The connection's user is unknown ({error})"
    raise web.HTTPForbidden(text=f"{reason}. Start the gateway with CELLMESH_PAGE_TOKEN.")


def _check_token(request: web.Request, token: str) -> None:
    """Exchange `/?token=` for a cookie, which removes the token from the address bar."""
    cookie_name = f"cellmesh_page_{request.url.port}"  # Browsers share cookies between ports.
    expected_digest = _hash_text(token)
    scheme, _, credentials = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() == "bearer" and hmac.compare_digest(_hash_text(credentials), expected_digest):
        return  # A program, such as Prometheus.
    if "token" in request.query:
        if hmac.compare_digest(_hash_text(request.query["token"]), expected_digest):
            redirect = web.HTTPSeeOther("/")
            redirect.set_cookie(cookie_name, expected_digest, httponly=True, samesite="Strict")
            raise redirect
    elif hmac.compare_digest(
        _hash_text(request.cookies.get(cookie_name, "")), _hash_text(expected_digest)
    ):
        return
    raise web.HTTPForbidden(text="The token is missing or wrong. Open /?token=TOKEN.")


def _hash_text(text: str) -> str:
    return hashlib.sha256(text.encode(errors="surrogatepass")).hexdigest()

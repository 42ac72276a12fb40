// The page's security policy forbids `innerHTML`. Leaflet assigns it in its test for SVG and in its
// scale bar, so exactly that test and plain text are allowed. This module must run before Leaflet.

window.trustedTypes?.createPolicy("default", {
  createHTML: (text) => (text === "<svg/>" || !text.includes("<") ? text : null),
});

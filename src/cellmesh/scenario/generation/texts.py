"""Model-written message and status texts for a wildfire incident."""

import random

STATUSES = (
    *("assigned", "in service", "out of service", "travelling", "on the line", "on break"),
    *("refuelling", "low on water", "mopping up", "released"),
)
REPLIES = (
    *("OK", "Copy", "Will do", "Yes", "No", "Thanks", "Understood", "On our way", "Say again?"),
    *("Not yet", "Got it, thanks", "Hold on", "Loud and clear", "Give me five", "Recibido", "👍"),
)
REQUESTS = (
    "Can you see {location} from there?",
    "Bring {item} to {location}",
    "We are out of {item}",
    "At {location} in {small} minutes",
    "Gate at {location} is locked, who has the code?",
    "Head count {small}, nobody missing",
    "Meet at {location} at {clock}",
    "Smoke column building to the {direction}",
    "Humidity {small}%, gusts {small} from the {direction}",
    "Tree down below {location}, one lane open",
    "Pump is running again",
    "Call me when you can",
    "Is {location} still passable?",
    "Ya llegamos, faltan {small} personas",
)
REPORTS = (
    "Fire is backing toward {location}, about {large} m out and slow",
    "Slopover {large} m {direction} of {location}, we can catch it with what we have",
    "Line is tied in from {location} to {second_location}. Starting mop-up, send {item} if you can",
    "Residents at {location} will not leave: {small} people, two horses. Please tell the deputy",
    "Twisted ankle near {location}. Can walk, but needs a ride from {second_location} by {clock}",
    "Aircraft inbound at {clock}, clear the area {direction} of {location}",
    "El camino está cerrado, vamos a dar la vuelta por el puente. Llegamos a las {clock}",
)
TEMPLATE_SETS = (REPLIES, REQUESTS, REPORTS)
TEMPLATE_SET_WEIGHTS = (0.29, 0.46, 0.25)  # The mean size is about 36 bytes.
LOCATIONS = (
    *("the sawmill", "Alder Flat", "drop point 4", "the fish hatchery", "Hogback saddle"),
    *("the rodeo grounds", "mile marker 12", "the dam", "Tanner Gulch", "the gravel pit"),
    *("the cattle guard", "Juniper Lane", "the airstrip", "the grange hall"),
)
ITEMS = ("saw fuel", "hose", "batteries", "drinking water", "a spare chain", "foam", "headlamps")
DIRECTIONS = ("north", "south", "east", "west", "NE", "NW", "SE", "SW")


def generate_text(rng: random.Random) -> str:
    (templates,) = rng.choices(TEMPLATE_SETS, TEMPLATE_SET_WEIGHTS)
    location, second_location = rng.sample(LOCATIONS, 2)
    return rng.choice(templates).format(
        location=location,
        second_location=second_location,
        item=rng.choice(ITEMS),
        direction=rng.choice(DIRECTIONS),
        small=rng.randint(3, 25),
        large=10 * rng.randint(2, 60),
        clock=f"{rng.randint(6, 21):02}{5 * rng.randrange(12):02}",
    )

"""Public binary classification files, from the data sets of R packages.

Rows in time order keep it. The others are shuffled with a fixed seed, since many of these files are
sorted by their label.
"""

import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from io import StringIO

import pandas as pd

TIME_COLUMN = "time"


@dataclass(frozen=True)
class Dataset:
    """With a `label_delay`, the frame has TIME_COLUMN and is in time order."""

    name: str
    load_frame: Callable[[], pd.DataFrame]
    label_delay: str | None = None


def read_table(package: str, name: str) -> pd.DataFrame:
    script = f'data({name}, package="{package}"); write.csv({name}, row.names=FALSE)'
    return pd.read_csv(StringIO(subprocess.check_output(["Rscript", "-e", script], text=True)))


def add_labels(features: pd.DataFrame, labels: pd.Series) -> pd.DataFrame:
    return features.copy().assign(label=labels.astype("Int64"))


def define_shuffled(package: str, name: str, column: str, positive: object) -> Dataset:
    def load_frame() -> pd.DataFrame:
        table = read_table(package, name).sample(frac=1, random_state=1)
        return add_labels(table.drop(columns=column), table[column] == positive)

    return Dataset(f"{package} {name}", load_frame)


def convert_times(times: pd.Series) -> pd.Series:
    return (pd.to_datetime(times, format="ISO8601") - pd.Timestamp(0)) // pd.Timedelta("1s")


def define_flights(name: str, months: range, columns: list[str], is_cancellation: bool) -> Dataset:
    def load_frame() -> pd.DataFrame:
        table = read_table("nycflights13", "flights")
        table[TIME_COLUMN] = convert_times(table["time_hour"]) + 60 * table["minute"]
        table["hour_name"] = "h" + table["hour"].astype(str)
        table = table[table["month"].isin(months)].sort_values(TIME_COLUMN, kind="stable")
        is_late = (table["arr_delay"] >= 15).astype("Int64").where(table["arr_delay"].notna())
        labels = table["dep_time"].isna() if is_cancellation else is_late
        return add_labels(table[[TIME_COLUMN, *columns]], labels)

    return Dataset(name, load_frame, "4h")


def load_rain() -> pd.DataFrame:
    """The label is precipitation at the same airport three hours later."""
    table = read_table("nycflights13", "weather")
    table[TIME_COLUMN] = convert_times(table["time_hour"])
    table["later"] = table.groupby("origin")["precip"].shift(-3)
    table = table.dropna(subset="later").sort_values(TIME_COLUMN, kind="stable")
    return add_labels(table.drop(columns=["time_hour", "later"]), table["later"] > 0)


def load_hotel_requests() -> pd.DataFrame:
    table = read_table("modeldata", "hotel_rates")
    table[TIME_COLUMN] = convert_times(table.pop("arrival_date"))
    table = table.sort_values(TIME_COLUMN, kind="stable")
    labels = table.pop("total_of_special_requests") > 0
    return add_labels(table, labels)


def load_ridership() -> pd.DataFrame:
    """The label is a ridership below that of 14 days earlier."""
    table = read_table("modeldata", "Chicago")
    table[TIME_COLUMN] = convert_times(table.pop("date"))
    labels = table.pop("ridership") < table["Clark_Lake"]
    return add_labels(table, labels)


SCHEDULE = ["hour", "distance"]
AIRPORTS_AND_HOUR = ["origin", "dest", "hour_name"]
ROUTE = [*SCHEDULE, "carrier", "origin", "dest"]

TUNING_SETS = [
    define_shuffled("ISLR", "Default", "default", "Yes"),
    define_shuffled("ISLR", "Caravan", "Purchase", "Yes"),
    define_shuffled("ISLR", "OJ", "Purchase", "MM"),
    define_shuffled("kernlab", "spam", "type", "spam"),
    define_shuffled("modeldata", "credit_data", "Status", "bad"),
    define_shuffled("modeldata", "taxi", "tip", "no"),
    define_shuffled("modeldata", "hpc_data", "class", "L"),
    define_shuffled("mlbench", "Shuttle", "Class", "Fpv.Open"),
    define_shuffled("mlbench", "PimaIndiansDiabetes", "diabetes", "pos"),
    define_shuffled("AER", "SmokeBan", "smoker", "yes"),
    define_shuffled("AER", "CPS1988", "parttime", "yes"),
    define_flights("Flight delays, schedule", range(1, 13), SCHEDULE, False),
    define_flights("Flight delays, route", range(1, 13), ROUTE, False),
    define_flights("Flight delays, airports and hour", range(1, 13), AIRPORTS_AND_HOUR, False),
    define_flights("Flight delays, schedule, 3 months", range(3, 6), SCHEDULE, False),
    define_flights("Flight delays, schedule, 1 month", range(4, 5), SCHEDULE, False),
    define_flights("Flight delays, route, 1 month", range(4, 5), ROUTE, False),
    define_flights("Flight cancellations, route", range(1, 13), ROUTE, True),
    Dataset("Rain at New York's airports", load_rain, "3h"),
]

HELD_OUT_SETS = [
    define_shuffled("modeldata", "lending_club", "Class", "bad"),
    define_shuffled("modeldata", "mlc_churn", "churn", "yes"),
    define_shuffled("modeldata", "wa_churn", "churn", "Yes"),
    define_shuffled("modeldata", "attrition", "Attrition", "Yes"),
    define_shuffled("modeldata", "stackoverflow", "Remote", "Remote"),
    define_shuffled("modeldata", "cells", "class", "WS"),
    define_shuffled("AER", "Fertility", "morekids", "yes"),
    define_shuffled("AER", "HMDA", "deny", "yes"),
    define_shuffled("AER", "ResumeNames", "call", "yes"),
    define_shuffled("AER", "HealthInsurance", "insurance", "no"),
    define_shuffled("mlbench", "LetterRecognition", "lettr", "A"),
    define_shuffled("mlbench", "DNA", "Class", "ei"),
    define_shuffled("ISLR", "Wage", "health_ins", "2. No"),
    define_shuffled("kernlab", "income", "HOUSEHOLDER", "Own"),
    define_shuffled("modeldata", "ames", "Central_Air", "N"),
    define_shuffled("AER", "GSS7402", "lowincome16", "yes"),
    Dataset("modeldata hotel_rates", load_hotel_requests, "7d"),
    Dataset("modeldata Chicago", load_ridership, "14d"),
]

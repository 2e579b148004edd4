#include "desk/api/requests.h"

#include <fmt/format.h>

#include "desk/api/authorizer.h"
#include "desk/api/reports.h"
#include "show/shows.h"
#include "support/leap_seconds_zone.h"

namespace framelock {
namespace {

using testing::HasSubstr;

class Requests : public testing::Test {
 protected:
  Press read(std::string_view body, std::string_view type = "take") const {
    return read_press(*show, {.name = "anna", .productions = {"world"}, .watches = {"news"}}, type,
                      parse_object(body));
  }
  /// A good take, with more keys.
  static std::string take(const std::string& more) {
    return R"({"changes": {"world/out1": ["v1/cam2"]}, )" + more + "}";
  }
  template <class Action>
  static std::string error_of(const Action& action) {
    try {
      action();
    } catch (const ApiError& error) {
      return fmt::format("{} {}", error.status, error.what());
    }
    return "accepted";
  }

  ShowPtr show = parse_show(small_show() + "[[production]]\nname = \"news\"\noutputs = 1\nvenues = \"v2\"\n");
};

TEST_F(Requests, AnExactTakeAcceptsOneFrame) {
  const Press press =
      read(take(R"("frame": 9e10, "sender": "desk 2", "sequence": 7, "pressed_frame": null)"));
  const auto& exact = std::get<Take>(press.action);
  EXPECT_TRUE(exact.exact);
  EXPECT_EQ(std::pair(exact.not_before, exact.not_after), std::pair(90'000'000'000, 90'000'000'000));
  EXPECT_EQ(press.sender, "anna/desk 2");
  EXPECT_EQ(press.sequence, 7);
  EXPECT_EQ(press.pressed_frame, std::nullopt);
}

TEST_F(Requests, AMistakeTellsNothingOfWhatTheTokenDoesNotSee) {
  const auto error = [&](const std::string& body) {
    return error_of([&] { read_press(*show, {"nina", {"news"}}, "take", parse_object(body)); });
  };
  for (const std::string name : {"world/out1", "world/none", "none/none"}) {
    EXPECT_EQ(error(R"({"changes": {")" + name + R"(": []}})"),
              "403 token: nina may not cut the production " + name.substr(0, name.find('/')));
    EXPECT_EQ(error(R"({"preview": [")" + name + R"("]})"),
              "403 token: nina may not cut the production " + name.substr(0, name.find('/')));
  }
  for (const std::string name : {"v1/cam1", "v1/none", "none/none"})
    EXPECT_EQ(error(R"({"changes": {"news/out1": [")" + name + R"("]}})"),
              "403 token: nina may not see the camera " + name);
  EXPECT_THAT(error(R"({"changes": {"news/out1": ["v2/none"]}})"),
              HasSubstr("400 changes.news/out1: the show has no"));
}

TEST(IdIn, FindsOnlyTheMessagesOwn) {
  EXPECT_EQ(id_in(R"({"changes": {"id": 1}, "type": "id", "a": "\"id\":2,", "id" : [3, "}"], "b": 4})"),
            Json({3, "}"}));
  EXPECT_EQ(id_in(R"({"id":"x"})"), "x");
  for (const char* text : {"", "{}", R"({"id": })", R"({"id": "\)", R"([{"id": 1}])"})
    EXPECT_TRUE(id_in(text).is_null());
}

TEST_F(Requests, EachMistakeNamesItsPlaceAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "400 body: parse error at line 1"},
      {take(R"("timecode": "19:30:00:00", "frame": 5)"), "frame: a command has a frame or a timecode"},
      {take(R"("timecode": "19:30:00:00")"), "date: it is needed while the desk has not locked"},
      {take(R"("timecode": "19:30:00:00", "date": "tomorrow")"), "date: a date is needed"},
      {take(R"("timecode": "19:30", "date": "2030-06-13")"), "timecode: a time of day in UTC is needed"},
      {take(R"("date": "2030-06-13")"), "timecode: a JSON string is needed"},
      {take(R"("preview": ["world/out2"])"), "preview: it cannot go with changes"},
      {take(R"("salvo": "world/Goal")"), "salvo: it cannot go with changes"},
      {R"({"preview": []})", "preview: 1 to 64 outputs are needed"},
      {R"({"preview": ["world/out1", "news/out1"]})", "must be of one production"},
      {R"({"changes": {"world/out1": []}})", "it needs 1 camera(s)"},
      {"[]", "body: a JSON object is needed"},
      {"{}", "changes: a JSON object is needed"},
      {std::string(100'000, '['), "body: it is nested too deeply"},
      {fmt::format("[{}]", fmt::join(std::vector<std::string>(80'000, "{}"), ",")),
       "body: it has too many objects"},
      {R"({"changes": {}})", "changes: 1 to 64 outputs"},
      {R"({"changes": {"world/out1": "v1/cam1"}})", "changes.world/out1: a list"},
      {R"({"changes": {"world/out1": []}})", "it needs 1 camera"},
      {R"({"changes": {"world/out1": ["v1/cam1"], "world/out1": ["v1/cam2"]}})",
       "world/out1: it is given twice"},
      {R"({"changes": {"world/out1": ["v1/cam1"], "news/out1": ["v2/cam1"]}})", "of one production"},
      {R"({"changes": {"news/out1": ["v2/cam1"]}})", "403 token: anna may not cut the production news"},
      {take(R"("fram": 1)"), "fram: there is no such key"},
      {take(R"("frame": 1.5)"), "frame: a whole number"},
      {take(R"("frame": "1")"), "frame: a whole number"},
      {take(R"("frame": -1)"), "frame: a whole number"},
      {take(R"("frame": 18446744073709551615)"), "frame: a whole number"},
      {take(R"("frame": 1e999)"), "body: number overflow"},
      {take(R"("frame": 5, "not_before": 4)"), "frame: an exact take has no not_before"},
      {take(R"("not_before": 5, "not_after": 4)"), "not_after: it is before not_before"},
      {take(R"("patience_ms": 60001)"), "patience_ms: a whole number from 0 to 60000"},
      {take(R"("sender": "a\nb")"), "sender: 1 to 40 bytes"},
      {take(R"("sender": "a\u009bb")"), "no control character"},
      {take(R"("sender": "annabel/x")"), "403 sender: annabel/x is not one of anna's"},
  };
  for (const auto& each : cases) EXPECT_THAT(error_of([&] { read(each.first); }), HasSubstr(each.second));
}

TEST_F(Requests, ACancelMayNameAnotherOperatorsBooking) {
  const Press press =
      read(R"({"production": "world", "booking": {"sender": "ben/x", "sequence": 3}})", "cancel");
  EXPECT_EQ(std::get<Cancel>(press.action).booking, (CommandId{"ben/x", 3}));
  EXPECT_EQ(press.operator_name, "anna");
}

TEST_F(Requests, QueriesAreDecodedAndChecked) {
  const Query query("/?production=%6eews&&limit=5", {"production", "limit"});
  EXPECT_EQ(query.productions(*show, {.watches = {"*"}}), std::vector{id_of("news")});
  EXPECT_EQ(query.integer("limit", 5, 0), 5);
  EXPECT_THAT(error_of([&] { query.integer("limit", 4, 0); }),
              HasSubstr("limit: a whole number from 0 to 4"));
  EXPECT_THAT(error_of([] { Query("/?limit=%4", {"limit"}); }), HasSubstr("two hex digits"));
  EXPECT_THAT(error_of([] { Query("/?limt=4", {"limit"}); }), HasSubstr("limt: there is no such parameter"));
}

TEST_F(Requests, ATimeThatDoesNotExistIsRefused) {
  const auto verdict = [](const std::string& time) {
    return error_of([&] { Query("/?since=" + time, {"since"}).time("since"); });
  };
  for (const char* time : {"2028-02-29T23:59:59.5Z", "2030-01-01T00:00:00+14:00", "2030-12-31T00:00:00-12:00",
                           "2030-06-30T23:59:60Z"})
    EXPECT_EQ(verdict(time), "accepted") << time;
  for (const char* time : {"2027-02-29T00:00:00Z", "2030-04-31T00:00:00Z", "2030-01-01T00:00:00+25:00",
                           "2030-01-01T00:00:00-24:00", "2030-01-01T00:00:61Z"})
    EXPECT_THAT(verdict(time), HasSubstr("since: ")) << time;
}

TEST_F(Requests, TimesAreOfUtcUnderATimeZoneThatCountsLeapSeconds) {
  const Scratch scratch;
  const LeapSecondsZone zone(scratch);
  const ShowTime time(std::chrono::days(22'000) + 250ms + tai_ahead_of_utc());
  EXPECT_EQ(utc_text(time), "2030-03-27T00:00:00.250Z");
  for (const std::string text : {"2030-03-27T00:00:00.25Z", "2030-03-27T02:00:00.250+02",
                                 "2030-03-26T18:30:00.25-0530", "2030-3-27T5:45:00.25%2B05:45"})
    EXPECT_EQ(Query("/?since=" + text, {"since"}).time("since"), time) << text;
}

TEST_F(Requests, AnAllowanceIsSpentAndEarnedBack) {
  Authorizer guard(false);
  guard.follow({std::make_shared<Grants>(Grants{{"a", {"anna"}}, {"b", {"ben"}}})}, show, 0);
  const MonoTime start(1h);
  guard.admit(start, "a", kRequestBurst);
  EXPECT_THAT(error_of([&] { guard.admit(start, "a", 1); }), HasSubstr("429 rate: anna is over the limit"));
  EXPECT_EQ(guard.admit(start, "b", 1).name, "ben");
  guard.admit(start + 1s, "a", kRequestsPerSecond);
  EXPECT_THAT(error_of([&] { guard.admit(start + 1s, "a", 1); }), HasSubstr("429"));
}

TEST_F(Requests, WithoutTlsOnlyLoopbackNamesAreAnswered) {
  const auto verdict = [](const std::string& host) {
    return error_of([&] { Authorizer(false).check_site({.headers = {{"host", host}}}); });
  };
  for (const char* host : {"localhost", "LOCALHOST:9000", "127.3.2.1:8080", "[::1]:8080", "[::1]"}) {
    EXPECT_EQ(verdict(host), "accepted") << host;
  }
  for (const char* host : {"", "[", "localhost.example", "127.0.0.1.example:8080", "192.0.2.1:8080"}) {
    EXPECT_THAT(verdict(host), HasSubstr("403 Host")) << host;
  }
}

}  // namespace
}  // namespace framelock

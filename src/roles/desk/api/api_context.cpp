#include "desk/api/api_context.h"

#include "desk/api/readings.h"
#include "desk/api/reports.h"

namespace framelock {

void ApiStatus::count(const char* metric, const char* label, std::string_view value) {
  const std::scoped_lock lock(mutex_);
  ++metrics_[{metric, {{label, std::string(value)}}}];
}

void ApiStatus::set(const char* metric, double value) {
  const std::scoped_lock lock(mutex_);
  metrics_[{metric, {}}] = value;
}

void ApiStatus::alarm(const char* kind, const std::string& subject, const std::string& text) {
  const std::scoped_lock lock(mutex_);
  alarms_[{kind, subject}] = text;
}

void ApiStatus::report(Status& status) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [series, value] : metrics_) status.add(series.first, series.second, value);
  for (const auto& [what, text] : alarms_) {
    if (!text.empty()) status.alarm(what.first, what.second, text);
  }
}

ApiContext::ApiContext(Desk& desk, const Platform& clock)
    : self_id(desk.self().id),
      desk_handle(desk, clock, thread),
      authorizer(!desk.self().api.certificate.empty()) {
  desk.add_reporter([api = status](Status& node) { api->report(node); });
}

void ApiContext::command(const std::string& token_hash, const Grant& grant, std::string_view type,
                         const Json& body, WayIn way_in, std::function<void(Json)> done) {
  Readings readings = readings_of(desk_handle, grant, type, body);
  if (!way_in.is_from_loopback) require_date(grant, readings.presses.front());
  for (Press& press : readings.presses) {
    press.connection = way_in.connection;
    press.token_hash = token_hash;
  }
  submit_in_turn(
      desk_handle, std::move(readings.presses), way_in.arrived,
      [this, is_take = type == "take", doubt = readings.doubt, done = std::move(done)](const Answer& answer) {
        Json report = report_answer(*desk_handle.show(), is_take, answer);
        if (answer.reason == Reason::kMalformed && doubt.is_object()) report.update(doubt);
        done(std::move(report));
      });
}

}  // namespace framelock

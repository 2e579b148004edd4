#include "desk/api/api_context.h"

#include "desk/api/reports.h"
#include "wire/codec.h"

namespace framelock {
namespace {

/// Whether it may be the retry of a command that was read by a show file which this desk never had.
bool may_predate(const DeskHandle& desk, const Press& press) {
  const ShowTime started = desk.best_time() - (desk.now() - desk.started());
  return press.sequence && press.pressed_frame.value_or(kForever) <= desk.show()->rate.frame_at(started);
}

/// A command with no date that comes just after a reload may have been pressed before it.
void require_one_meaning(const DeskHandle& desk, const Grant& grant, std::string_view type, const Json& body,
                         const Press& press) {
  // A named salvo means whatever the file gives it.
  if (press.pressed_frame || !press.salvo.empty()) return;
  for (const DeskHandle::FormerShow& former : desk.former_shows()) {
    if (desk.now() >= former.ended + kUsualPatience) return;
    Press before;
    try {
      before = read_press(*former.show, grant, type, body, desk.snapshot().frame());
    } catch (const ApiError&) {
      continue;
    }
    if (before.production != press.production || encode(before.action) != encode(press.action))
      reject(type, "a reload has just given one of its names to something else; check it, and send it again");
  }
}

/// Names mean what they did at the press, so a dated command is read by the file that was then in use. A
/// retry is owed its first answer, so for one that the present file cannot read, the frame of the reload
/// counts too. If it was pressed before the desk started, the file that could read it may be gone. It is then
/// given with no action, which the desk calls `unknown`.
Press read_press_or_retry(const DeskHandle& desk, const Grant& grant, std::string_view type,
                          const Json& body) {
  const std::optional<FrameNumber> now = desk.snapshot().frame();
  const auto frame_at = [&](const Show& show, MonoTime time) {
    return show.rate.frame_at(desk.best_time() - (desk.now() - time));
  };
  std::optional<Press> retry;
  for (auto at = desk.former_shows().size(); at-- > 0;) {
    const DeskHandle::FormerShow& former = desk.former_shows()[at];
    const FrameNumber last_frame = frame_at(*former.show, former.ended);
    try {
      Press press = read_press(*former.show, grant, type, body, now);
      if (!press.pressed_frame) break;
      if (*press.pressed_frame < last_frame) return press;
      if (press.sequence && *press.pressed_frame == last_frame) retry = std::move(press);
    } catch (const ApiError&) {
      continue;
    }
  }
  try {
    return read_press(*desk.show(), grant, type, body, now);
  } catch (const ApiError& error) {
    if (retry) return *std::move(retry);
    // A name that has gone is outside a narrow token's sight.
    if (error.status != 400 && error.status != 403) throw;
    Press unread = read_name_and_date(*desk.show(), grant, body);
    if (may_predate(desk, unread)) return unread;
    throw;
  }
}

}  // namespace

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
  Press press = read_press_or_retry(desk_handle, grant, type, body);
  require_one_meaning(desk_handle, grant, type, body, press);
  press.connection = way_in.connection;
  press.token_hash = token_hash;
  press.may_be_misread = may_predate(desk_handle, press);
  desk_handle.submit(std::move(press), way_in.arrived,
                     [this, is_take = type == "take", done = std::move(done)](const Answer& answer) {
                       done(report_answer(*desk_handle.show(), is_take, answer));
                     });
}

}  // namespace framelock

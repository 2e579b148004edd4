// A protect is the lock on an output. A connect names no device, so the lock belongs to the panel's address.
#include "desk/api/panels/panels.h"

namespace framelock {

void Panels::protect(const Panel& panel, const swp08::Request& request, ArrivedAt arrived) {
  const bool locks = request.command == swp08::Command::kProtect;
  const auto reply = locks ? swp08::Command::kProtected : swp08::Command::kUnprotected;
  const Output* output = output_at(request.point.destination);
  if (output == nullptr || request.point.level >= levels_of(*output) ||
      in_flight_ >= kMaxPanelCommandsInFlight) {
    context_.count_refusal("panel_protect");
    return send_protect(panel, reply, request);
  }
  const std::string name = operator_of(panel);
  if (locks) destinations_[output->id].devices[name] = request.device;
  submit(panel, output->production, Lock{output->id, locks}, arrived,
         [=, this, id = output->id](const Panel* asker, const Answer& answer) {
           Destination& destination = destinations_[id];
           if (answer.result == Result::kAck && answer.frame >= destination.acknowledged_lock.first)
             destination.acknowledged_lock = {answer.frame, locks ? name : ""};
           const bool has_told_all = announce_protect(context_.desk_handle.snapshot(), id);
           if (!has_told_all && asker != nullptr) send_protect(*asker, reply, request);
         });
}

std::optional<swp08::Protect> Panels::protect_at(const Snapshot& snapshot, std::size_t number,
                                                 std::size_t level) {
  const Output* output = output_at(number);
  const OutputView* view = output == nullptr ? nullptr : snapshot.view(*output);
  if (view == nullptr || !snapshot.is_live(output->production) || level >= levels_of(*output))
    return std::nullopt;
  const Destination& destination = destinations_[output->id];
  const auto& [tick, acknowledged] = destination.acknowledged_lock;
  const std::string& holder =
      tick > snapshot.views->at(output->production).view->changed ? acknowledged : view->locked_by;
  if (holder.empty()) return swp08::Protect{};
  const std::size_t* device = lookup(destination.devices, holder);
  return device != nullptr ? swp08::Protect{swp08::Protect::By::kPanel, *device}
                           : swp08::Protect{swp08::Protect::By::kRouter, swp08::kOperatorDevice};
}

void Panels::send_protect(const Panel& panel, swp08::Command command, const swp08::Request& request) {
  const swp08::Crosspoint& point = request.point;
  if (const auto state = protect_at(context_.desk_handle.snapshot(), point.destination, point.level))
    panel.stream->send(swp08::protect(command, point, *state, request.extended));
}

void Panels::send_protects(const Panel& panel, const swp08::Request& request) {
  const Snapshot snapshot = context_.desk_handle.snapshot();
  std::vector<std::optional<swp08::Protect>> states(config().outputs.size());
  for (std::size_t at = request.point.destination; at < states.size(); ++at)
    states[at] = protect_at(snapshot, at, request.point.level);
  panel.stream->send(swp08::protect_dump(request, states));
}

bool Panels::announce_protect(const Snapshot& snapshot, Id output) {
  const std::size_t* number = lookup(destination_numbers_, output);
  const auto state = number == nullptr ? std::nullopt : protect_at(snapshot, *number, 0);
  if (!state || std::exchange(destinations_[output].told_protect, *state) == *state) return false;
  const auto command = *state == swp08::Protect{} ? swp08::Command::kUnprotected : swp08::Command::kProtected;
  for (std::size_t level = 0; level < levels_of(show_->outputs.at(output)); ++level) {
    for (const Panel& panel : panels_)
      panel.stream->send(swp08::protect(command, {level, *number}, *state, panel.extended));
  }
  return true;
}

}  // namespace framelock

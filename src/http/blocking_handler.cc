#include "base/thread_pool.h"
#include "http/server.h"

namespace zenith {

HttpHandler MakeBlockingHandler(BlockingHttpHandler handler, int thread_count,
                                size_t max_queued_requests) {
  struct State {
    State(BlockingHttpHandler function, int max_threads, size_t max_queued_tasks)
        : handler(std::move(function)), pool("http-handler", max_threads, max_queued_tasks) {}

    BlockingHttpHandler handler;
    ThreadPool pool;  // Destroyed first, so its tasks may use `handler`.
  };
  const auto state = std::make_shared<State>(std::move(handler), thread_count, max_queued_requests);
  return [state](HttpRequest request, const HttpResponder& responder) {
    const bool is_queued =
        state->pool.TrySubmit([&handler = state->handler, request = std::move(request), responder] {
          responder.Send(handler(request));
        });
    if (!is_queued) responder.Send(MakeTextResponse(503, "too many requests are queued"));
  };
}

}  // namespace zenith

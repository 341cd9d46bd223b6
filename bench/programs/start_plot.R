# The r job: aggregates a built-in table and lays out a plot of it.
suppressMessages({
  library(dplyr)
  library(ggplot2)
})
means <- mtcars |> group_by(cyl) |> summarise(mpg = mean(mpg))
print(ggplot_build(ggplot(means, aes(cyl, mpg)) + geom_col())$data[[1]]$y)
